# The main job with one timer mechanism and faster relief of saturated machines

The question for the full-size run: do the earlier relief of saturated machines, the wider warm-up and the shorter frame path lower the p99 while moving, does
sorting by send times raise it, and how long do 998 nodes need to start? Runs on 270 machines cannot show the start, or a client with a hundred remote shards at the whole load.

# The main job on small machines, change by change

The question for each cluster below: how do the load of one-core machines, their packets and the p99 while moving change with the build? One large machine cannot answer it,
because a packet costs about ten times less there.

The question for the full-size run: do packing, warm nodes, pushed outputs and logical time keep their gains when each client sends to up to a hundred remote shards, and where is the tail then?

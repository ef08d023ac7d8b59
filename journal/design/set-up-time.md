# The set-up of a large campaign

The question for the cluster: which serial steps make 200 sites wait 13 s between the first creation and their open channels, while machines are mostly idle?

# Where the main job's time goes in 0.7.0

The questions for the full-size runs: what is the p99 while moving of the release, on several fresh seeds and beside 0.6.0 on the same machines, and which episodes decide it?
A smaller cluster has too few slow machines to show them.

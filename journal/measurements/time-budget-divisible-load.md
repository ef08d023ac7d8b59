# The main job when mailboxes move for load, and leaders do not

The question for the full-size run: do the sites that a packed shard saturated now sustain their load, and which steps do the slowest moves wait for?
A smaller cluster has too few slow machines and hot moves to show the episodes that decide the p99.

The second question: does a site of two machines now survive a crash without stalling for seconds, and how does the build compare with 2112a0a4 on the same machines?

# Packing and placement by cost

Question for 40 one-core machines: what does packing save in CPU time and packets when the product chooses the shards, and where is the remaining tail?

# hang-1622: A new copy fetched from the holder of every chunk

Found by a developer (a model), when the balancer began to move ranges among 1,000 simulated nodes under writes.

**How it showed.** Nodes that were given a range connected to 300 to 450 others, and had queues of 0.5 to 0.8 s. Writes through them waited over a second.

**Cause.** A copy catches up from the chunks since it was made, and those were chosen by their bounds. A batch of random keys has bounds that take in the whole table. With 400,000 ranges, only one such chunk in 800 has a record for a given range.

**Fix.** The log already lists each chunk's ranges, and now leaves out of such a feed the chunks that have none of the asker's.

**Test.** `Replicas.ANewCopyFetchesOnlyTheChunksThatHaveRecordsForIt`.

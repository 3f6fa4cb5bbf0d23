# wrong-853: Series that a split loop kept no longer shared their index

**Found by** an independent tester (a model). Release 0.4 has it too.

**How it showed.** After `parts = [weights * t.x for t in txns]`, setting `weights.index.name` missed the parts.

**Cause.** A piece may keep nothing that the driver has too, but only arrays and frames were tracked. A range index, or one of Arrow's texts, has no array to give it away.

**Fix.** Indexes are tracked too. A tripwire on setting a name was rejected, as it would miss `is`, and a change in the client.

**Test.** `test_series_that_a_loop_keeps_share_their_index`.

**Cost.** A loop that keeps such series is sequential, as it already was with other indexes. Not timed.

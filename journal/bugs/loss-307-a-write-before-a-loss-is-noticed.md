# loss-307: A write is acknowledged before the loss of its range is noticed

**Found by** a developer (a model), while loss-207 was fixed.

**How it showed.** For about 3 s after all three of a range's disks were lost, writes to it were acknowledged. They went when the range was given up. So did a load, just after its holders came back empty.

**Cause.** A write is acknowledged from intake chunks on any nodes. Only heartbeats told of its range, and those are always a little old.

**Fix.** Before a write is stored or a load commits, one holder of each of its ranges vouches for its replica, in answer to a question that was sent after the write arrived (`ingest/replica_check.h`).
The replica must have all the keys, have caught up since its node started, and wait for no missing chunk. A node vouches for its own replicas without a message. Writes that overlap share their questions.

**Tried.** Asking many holders through their cells' relays filled those: among 80 simulated nodes the median write took 627 ms, and `simulate_scale` failed. Each node now asks the one in its own seat of each cell.
Wide puts and deletes are now [kept when the range is given up](../vouching-at-any-size.md), and ask nobody.

**Tests.** `test_a_range_takes_no_write_before_its_loss_is_noticed`, and in `lost_range_test.cpp` the two `TakesNo...FromTheMoment...` and `IsNoticedAtOnceWhenQuestionsArePassedOn`.
`Retries.IntakeChunksCompleteReplicasWhoseRelaysHaveStopped` had a write acknowledged while all three holders were paused, which nothing tells from this bug. It now pauses them once the write is let in.

**Cost.** None up to three nodes. Beyond, a round trip before each write, or two if it needs over nine holders.
Among seven nodes on a busy machine, the median write to 28 ranges took 6.7, 7.9 and 7.9 ms, in turn with 5.9, 6.2 and 7.3 ms on 0.4. A node that reaches none of a range's holders refuses its writes.

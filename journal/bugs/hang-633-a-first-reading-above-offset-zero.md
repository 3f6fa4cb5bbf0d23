# hang-633: A first reading stopped if its log started above offset 0

**Found by** an independent tester (a model), by reading the code. With a short `delete.retention.ms`, a new stream stopped at a gap from before it was added.

**Cause.** Only a reading from offset 0 counted as a first one.

**Fix.** Any reading with no record before it counts. Streams that were restored or upgraded gain nothing by that, as none of their backlog is taken to be from before them.

**Test.** `test_a_first_reading_passes_old_gaps_wherever_its_log_starts`.

**Cost.** None.

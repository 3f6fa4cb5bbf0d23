# hang-479: The upgrade stopped streams that had run

**Found by** an independent tester (a model). Four of 20 streams that 0.4 read in 512M stopped for lack of memory, while the node used 98 MiB.

**Cause.** Existing streams were held to the limit for new ones, which 0.4 did not have.

**Fix.** They may take twice that room, which is half of the node's memory. Each of the tester's took 0.4 over twice what is now counted for it, so as many as fitted 0.4 fit now.

**Test.** `test_streams_go_on_though_no_more_would_be_accepted`.

**Cost.** Such a node has less memory for jobs.

# A restore failed on a link that the backup had crossed

Found by an independent tester (a model), at 4 MB/s.

**Cause.** Eight pages of 24 MB went at once. Each had the default timeout of 30 s for its body, and the command gave the whole sending 35 s, however steadily it moved. `load` had the same fault.

**Fix.** For a request that names no timeout, the time that its body takes does not count. The command's limit is for each 128 KiB. If a page still gets `Unavailable`, as when it has waited for
the memory that the others hold, it and the rest go one at a time.

**Test.** `test_a_page_may_take_longer_to_arrive_than_the_default_timeout`. Going one at a time was run by hand, on a node of 1 GiB.

**Cost.** A load or restore whose cluster is down gives up after two timeouts, not one.

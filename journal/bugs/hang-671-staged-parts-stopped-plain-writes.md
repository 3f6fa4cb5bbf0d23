# hang-671: A load's leftover parts stopped its user's writes and deletes

Found by a model, by reading. After repeated pages, a write of one record got `LimitExceeded`. Parts that had committed counted too until the next trim, though an administrator's had no bound at all.

**Cause.** The holders' bound of [hang-551](hang-551-open-loads-swelled-the-log.md) was in the check of the disk, which all writes make.

**Fix.** It holds only for pages. Parts that the log does not have refuse one. Those that have committed make it wait, whoever loads, and the leader has all nodes flush.

**Cost.** A large load that follows another may wait for one flush.

**Tests.** `test_stray_parts_stop_no_plain_write_or_delete` and `test_loads_in_a_row_wait_for_the_trim`.

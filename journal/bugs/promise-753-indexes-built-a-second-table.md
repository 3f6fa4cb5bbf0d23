# promise-753: Indexes and slices built a whole second table

Found by an independent tester (a model). Release 0.4 has it too.

**How it showed.** `bisect_left` on a second table of 2 million records ended in `LimitExceeded`, with a line of the generated reader in its message.
A job with two long slices of a second table timed out. That was first put down to its `next()`, which proved to cost nothing.

**Cause.** Fences and stretches knew only the job's own table.

**Fix.** A second table is the same kind of object as a stretch: a reader and two keys (`frontend/hooks/positions.cpp`). The message passes over the reader's lines.

**Test.** `test_indexes_and_slices_do_not_build_a_long_second_table` in `tests/system/test_second_tables.py`.

**Cost.** Scattered indexes are slower (promise-781). On a million records the job with the slices went from 16.3 and 17.0 s to 4.6 and 4.2 s.

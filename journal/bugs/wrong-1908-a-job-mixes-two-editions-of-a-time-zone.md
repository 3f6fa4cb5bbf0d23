# wrong-1908: A job mixes two editions of a time zone

**Found by** an independent tester (a model), who replaced a zone's file on one machine of three, as `dpkg` does.

**How it showed.** A job that started within the next second counted one instant under two hours, in 7 of 8 tries. Neither edition gives that.

**Cause.** A node looked at its library's files once a second. A worker that opened the new file meanwhile gave its result under the old checksum, and a result that had succeeded was accepted even if a change had been seen by then.

**Fix.** Each driver and worker says, with each result, a time after which it has opened no file. If the node's last look began before that, it looks again before it believes the result, and one look serves all who wait.
A piece whose libraries have changed runs elsewhere, and a job starts again.

| option | why not |
|---|---|
| a look before every result | it takes some milliseconds where the kernel tells of no changes, as on a network's file system or when a user has run out of inotify's instances |
| only the kernel's count of changes | it misses exactly those cases |
| a flag in the result of the piece that opened the file | that piece may be cancelled, and its worker keeps what it read |

A job that opens no file pays nothing.

**Test.** `test_a_zone_that_is_replaced_as_a_job_starts` in `tests/system/test_library_files.py`.

The same tester read that a borrowed view lacked its sample, so that a worker could keep the addends of two samples under one name. No job showed it. The view now has it, and `test_samples_of_borrowed_records` runs that path.

# hang-2141, hang-2101: `status` let the next disk go while the log could not spare it

**Found by** two independent testers (models), who lost one disk after another as the guarantees allow.

**How it showed.** A voter that held no range died, and `status` counted no range short. Nor did it with two of five voters dead, which then kept their seats for good and were never forgotten. One more empty disk stopped the cluster until `trust-disks`.

**Cause.** The count listed the ways in which a log was known to be short: a member that is recovering, or two on a machine. A dead member was none of them. The count was also the number of ranges, so 0 in a cluster with users and no table.
And dead nodes counted towards five voters, which is harmless for one of them only.

**Fix.** The count now asks what is there: voters that are sound and answered the roll call. The log is short unless it has a majority without any one of them, or, with a lone voter, a sound second copy and no votes still to give out. It then counts at least 1.
With only three fit nodes the log shrinks to those, and it grows again when others return. It also shrinks where a seat is all that keeps a forgotten node in the cluster.

Shrinking only after `forget_after` was the first idea. That leaves an hour in which three live nodes survive no failure, where three voters would survive one.

**Tests.** `tests/balance/log_copies_test.cpp`.

**Cost.** The count stays above 0 for `replace_after` after a voter of three dies, or for its whole maintenance.

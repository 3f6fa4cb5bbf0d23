# hole-372: Any user's long job keeps the old versions of all tables

Found by a model, by reading, while it listed the bounds that users share.

**Cause.** A node had one lease, for the oldest snapshot that it used, and the cluster had one retention epoch.

**Fix.** A lease names each user's oldest snapshot, and keeps it of the tables that the user may read, as a tag does. The retention epoch moves on, and the layout lists the tables that stay behind it.
Reads, merges, expiries and the check of a save go by their table's epoch.

**Not chosen.** Leases for only the tables that a job has opened. A program that scans one table and then another at the same snapshot, as a backup does, would have lost it.
Nor would that protect anybody more, as a user can keep any table that they may read by reading it.

**Tests.** `tests/system/test_leases.py`, `tests/cluster/leases_test.cpp`, and `test_a_strangers_job_keeps_no_old_versions_of_other_tables`, which was an expected failure.

**Cost.** One user's job no longer keeps its snapshot of a table that only others may read, or that its user is granted after it has expired. `RenewLease` and the saved state have more fields.

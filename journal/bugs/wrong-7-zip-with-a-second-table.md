# A zip with a second table's list mixed up records

**Found by** an independent tester (a model), reading the code.

**How it showed.** `zip(before, ranked)` gave the job's records with the other table's values, or failed with `Internal`.

**Cause.** A collection that a pass over a second table had made kept that table's record class, and the zip took it from its first list.

**Fix.** Every held collection belongs to the job's own table from the start. A second table's rows are named tuples, so any record in one is the
job's.

**Test.** `test_a_record_stays_the_jobs_own_beside_a_second_tables_list`.

**Cost.** None.

# promise-832: Records that were kept for indexes are not given back

**Found by** a model, with the fix of [promise-781](promise-781-a-pass-for-each-scattered-index.md), which brought it.

**How it showed.** With `job_memory_bytes` of 128 MiB, a job builds 80 MiB of its own after one lookup in a second table. After 170 scattered ones it gets `LimitExceeded`.

**Cause.** Windows of records take up to 85% of the job's memory, or half for its own table, and only another lookup drops one.

**Fix.** Open, and none was tried. The memory alarm only ends a job, so the driver needs an earlier one, at which it drops the windows and returns their pages. A smaller share would make [hang-831](hang-831-scattered-indexes-beyond-memory.md) begin sooner.

**Test.** `test_records_kept_for_indexes_give_way_to_the_jobs_own_values` in `test_second_tables.py` is an expected failure.

# Sparse writes and finished jobs took memory that was not counted

**Found by** an independent tester (a model), reading the code.

**How it showed.** Forty writes of 55 KB to a table of 1,000 optional columns took a node to several times its budget, and so did one packed body of 31 KB that
claimed a million records. Ninety finished jobs with a long name in `save_as` left an idle node over its budget.

**Cause.** A write reserved by the size of its body, but a column that is left out takes nine bytes a record. A packed body's columns were filled in before its
size was checked. The size of a kept job left out its function's name, `save_as` and its second tables.

**Fix.** A write reserves for its records times the table's columns. A body with more records than could fit a batch of that table is refused before its columns
are read. A job's size counts its whole request.

**Tests.** `test_columns_that_writes_leave_out_count`, `test_a_short_body_that_claims_many_records_is_refused_unread` and
`test_all_of_a_finished_job_s_request_counts`.

Merging many versions of such wide records passed the budget too, at 665 to 917 MiB under 512: [that has its own fix](hang-8-merges-that-passed-the-budget.md).

**Cost.** A JSON body is read once more, to count its records.

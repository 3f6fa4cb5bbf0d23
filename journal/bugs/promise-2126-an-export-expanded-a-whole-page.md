# promise-2126: An export took 1.4 GB if records shared a long text

**Found by** an independent tester (a model).

**How it showed.** 300,000 records with one text of 4 KB took 1,365 MiB on their way to Parquet.

**Cause.** A page has a repeated text once, and the export expanded all of it at a time.

**Fix.** It is expanded in slices of 16 MiB.

**Tests.** `test_a_text_that_many_records_share_is_expanded_a_slice_at_a_time`.

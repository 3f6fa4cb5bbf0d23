# promise-414: A package's warnings in a split loop were lost

**Found by** an independent tester (a model).

**How it showed.** `np.log(0)` in a split loop printed nothing.

**Cause.** The warning went to the worker's standard error.

**Fix.** Each link carries its distinct warnings, and the driver gives those of the accepted links again, under the job's filters and `np.errstate`. A job that has redirected `stderr` could read them, so it starts again as plain Python. Leaving each such record to the driver was rejected: LightGBM warns in every batch, so those loops would no longer split.

A warning is printed once for each pass, even under `always`, and a pass that is put off uses the filters of its own time.

**Test.** `test_a_packages_warning_in_a_split_loop_is_printed` and `test_a_job_that_reads_its_warnings_gets_them_all`.

**Cost.** A link has one more member, in protocol 5.

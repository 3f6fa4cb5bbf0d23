# promise-2212: Equal results can have two digests

**Open.** Found by `test_a_job_that_is_run_again_at_a_tag_has_the_same_digest`, which failed once on a machine at a load of 90.

**How it shows.** Twelve runs of one job on one snapshot, with a list of 15,000 tuples, had two `result_sha256` in the audit record: three had one, and nine the other. 0.6 does the same. The values are equal.

**Cause.** The digest is of the pickle. A list that stayed in the cluster is pickled in parts, and one in the driver whole, and which it is depends on a forecast. The three took four steps, and the nine one.

**Not yet tried.** Digest the entries, as for a save, or pickle both ways alike. Until then that test can fail when its two jobs choose differently.

**Test.** `test_a_results_digest_does_not_depend_on_where_it_was_kept`, an expected failure.

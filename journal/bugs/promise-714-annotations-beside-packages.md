# promise-714: Unread annotations refused jobs with packages

**Found by** an independent tester (a model).

**How it showed.** A job with networkx or dateutil was refused for an inner `def edges(t: chunkwise.Table)`, or for a hint that names a package which the cluster lacks. No release had this.

**Cause.** The guess that a package reads annotations was treated as certain.

**Fix.** On that guess alone, an inner annotation that cannot be sent stays in quotes, and none adds a package, except in a class with a package's metaclass.

**Test.** `test_an_annotation_that_the_job_does_not_read_requires_no_package`, and "annotations that cannot be sent" in `tests/client/package_jobs.txt`.

**Cost.** What an inner annotation names is packed once more.

# hang-1037: An imported helper brings a large result to the driver

Found by an independent tester (a model).

**How it showed.** A `save` of a million dicts got `LimitExceeded` with `job_memory_bytes` at 250M, as its comprehension called a helper from another file. With the helper beside it, the save worked.

**Cause.** Once a job's source spans files, `hook_give` in `frontend/remote/hooks.cpp` fills every stand-in that it is given, whether or not the other file's code gets it. `explain` says "brought to the driver for code in another file".

**Fix.** Open, and none was tried.

**Test.** `test_an_imported_helper_leaves_a_large_result_in_the_cluster` in `tests/system/test_open_issues.py` is an expected failure. It reads the plan on a small table.

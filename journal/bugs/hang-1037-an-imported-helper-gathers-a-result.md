# hang-1037: An imported helper brings a large result to the driver

Found by an independent tester (a model).

**How it showed.** A `save` of a million dicts got `LimitExceeded` with `job_memory_bytes` at 250M, as its comprehension called a helper from another file. With the helper beside it, the save worked.

**Cause.** Each module had a flow of its own. Once a job's source spanned files, a hook filled every stand-in that left a function, whether or not the other file's code got it.

**Fix.** One flow covers all of a job's modules.

**Test.** `tests/differential/test_shared_code.py` moves each definition of a job into a module of its own, and requires the same plan.

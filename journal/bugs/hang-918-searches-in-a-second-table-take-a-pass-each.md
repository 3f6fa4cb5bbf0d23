# hang-918: Searches in a second table of thousands of records take a pass each

Found by an independent tester (a model).

**How it showed.** A helper with `next(s.n for s in shops if s.x > x)`, over 15,000 shops, was called 20,000 times and timed out at 15 s. So does release 0.4. CPython takes 0.04 s.

**Cause.** Since [hang-886](hang-886-a-sweep-over-a-short-table-ran-in-the-driver.md), the table is built only once it has had a loop for each of its records. `count_loop_over` in `frontend/hooks/positions.cpp` counts loops, and does not know what each costs.

**Fix.** Open, and none was written. Building sooner brings hang-886 back, unless the work of a loop is weighed against that of a pass.

**Test.** `test_searches_that_end_early_do_not_take_a_pass_each` in `tests/system/test_repeated_reads.py` is an expected failure.

**Alike.** The same count errs the other way for a sweep of over 1,000 loops with a long body, which goes to CPython once the table is built. 4,000 loops over 300 records timed out at 30 s, where 0.4 took 27 s, in one run each on a busy machine. This has no test.

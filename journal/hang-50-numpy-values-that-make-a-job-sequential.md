# NumPy values that make a job sequential

An independent tester (a model) found that the fix of [wrong-13](wrong-13-the-job-gets-other-values.md) made ordinary jobs 45 to 200 times slower, on 400,000 records. Pieces cannot take the stand-ins, and a job gets them unless each use of
the value is known to treat it as a plain one.

The tester's eight jobs are parallel again, one of them in part. `functools.partial`, `csv.writer`, a `repr`, a running total of short integers and, from Python 3.12, a `sum` of both kinds of float still get stand-ins. Their answers are right.

`test_a_numpy_number_in_a_partial_leaves_its_loop_parallel` in `tests/client/test_foreign_values.py` is the expected failure.

# NumPy values that make a job sequential

An independent tester (a model) found that the fix of [wrong-13](wrong-13-the-job-gets-other-values.md) made ordinary jobs 45 to 200 times slower, on 400,000 records. Pieces cannot take the stand-ins, and a job gets them unless each use of
the value is known to treat it as a plain one.

The tester's eight jobs are parallel again, one of them in part. `functools.partial`, `csv.writer`, a `repr`, a running total of short integers and, from Python 3.12, a `sum` of both kinds of float still get stand-ins. Their answers are right.

None was given back, as none is a small change. A `partial` shifts its function's parameters, which three analyses take by position. `csv.writer` and `repr` write a NumPy number's own text, also inside a container.
A check on a running total keeps its loop from splitting.

The expected failures are in `tests/client/test_foreign_values.py`.

**Later.** A check on a running total turned out to leave its loop parallel, so totals of short integers no longer get stand-ins. See [the list of checked operations](wrong-13-a-list-of-checked-operations.md), which sends more of the rare uses to them.

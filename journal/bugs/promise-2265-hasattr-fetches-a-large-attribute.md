# promise-2265: `hasattr` or `copy.copy` fetches a large attribute

**Found by** an independent tester (a model), in the fix of [wrong-1906](wrong-1906-a-stand-in-reaches-code-that-was-not-followed.md). No release had it.

**How it showed.** With 8 million pairs in `report.rows`, `hasattr(report, "rows")` or `copy.copy(report)` ended the job with `LimitExceeded`. Release 0.6 answered.

**Cause.** The guard on attributes filled for every reader but a dot. I had taken that for a cost in time, but a collection that does not fit makes it a failure.

**Fix.** Two more readers are known to show the value to nobody: a plain call of the built-in `hasattr`, and `copy.copy` of a class without `__copy__` or `__setstate__`. Eight methods of `object` that show no attribute are allowed too.
A dataclass's `r == r` still fills, as its generated code cannot know what it will compare with.

Its test showed a second slip. I had kept stand-ins out of private attributes, guessing that the flow took `self.__rows` and `x._Class__rows` for two. The syntax tree mangles names already, so that is gone.

**Test.** `test_a_reader_that_shows_it_to_nobody_leaves_it_in_the_cluster` in `tests/differential/test_handovers.py`.

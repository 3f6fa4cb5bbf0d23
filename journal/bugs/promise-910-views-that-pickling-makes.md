# promise-910: Overlapping views that `__getstate__` makes are refused

**Found by** an independent tester (a model). Release 0.4 answers the job.

**How it showed.** An object whose `__getstate__` gives `days[:-1]` and `days[1:]` of a new array of dates gets `InvalidInput`, "nested too deeply to send".

**Cause, by the code.** A packing that finds overlapping views starts again, with their root's id marked as shared. Each packing gets a new root from `__getstate__`, so none is the last.

**Fix.** An object whose class has its own hooks is asked once for each job, and every packing gets that recipe (`same_recipe`).

The test was wrong too. Its class had no `__setstate__`, so it expected the job to see attributes that the client's object lacks. That is rightly refused, and the class now restores what it had.

**Test.** `test_overlapping_views_that_pickling_makes_are_sent`.

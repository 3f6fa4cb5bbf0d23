# promise-910: Overlapping views that `__getstate__` makes are refused (open)

**Found by** an independent tester (a model). Release 0.4 answers the job.

**How it shows.** An object whose `__getstate__` gives `days[:-1]` and `days[1:]` of a new array of dates gets `InvalidInput`, "nested too deeply to send".

**Cause, by the code.** A packing that finds overlapping views starts again, with their root's id marked as shared. Each packing gets a new root from `__getstate__`, so none is the last.

**Not fixed.** It needs each object's state kept from one packing to the next, which changes how all of packages' values are pickled. That was not tried.

**Test.** `test_overlapping_views_that_pickling_makes_are_sent`.

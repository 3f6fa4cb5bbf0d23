# wrong-537: A setter's effect happened twice

**Found by** the developer (a model), by reading while fixing hang-311.

**How it showed.** A `__hash__` made an object, with a keyword argument, whose constructor assigned a property. The setter appended to a list, which got another length than in CPython.

**Cause.** A remainder of wrong-209. Setters were passed over, as harmless code assigns nothing, but a constructor may assign to `self`.

**Fix.** An assignment to what may be a property or a descriptor is not harmless.

**Test.** The case `Watched(log=...)` of `test_a_hash_with_any_effect_runs_as_often_as_in_cpython`, which fails without the fix. With a positional argument it passed before.

**Cost.** A job whose comparison makes such objects runs as plain Python. It was not timed.

**A second tester (a model)** found that any property of that name made the job plain Python. One that plainly has no setter no longer counts.

# hang-1030: Rule objects that call rules crashed the driver

**Found by** an independent tester (a model). Release 0.5 has it.

**How it showed.** `Both(Over(), Velocity())`, with an inherited `__call__`, ended in `Internal: crashed (Segmentation fault)` every time.

**Cause.** The first guess was a recursion without end in the lowering, as each `__call__` leads back to the same function. It was the inference. A call of an object is a step that it does not follow, so it
takes every value that the step can reach to flow anywhere. `self.recent[key]` then had a `defaultdict`'s factory among its possible containers, and a slice among its possible keys. A slice was described as "another object
of the container's kind". For a function that gave an object with no function's number, which the next question about it used as an index.

**Fix.** A function has no slices. The other places that make an object of a kind that they are given were read, and each takes only containers, or copies the number. The heap now checks the number of each function and
class as the object is made, so a sibling would stop at its cause.

**Tests.** `tests/differential/test_rule_objects.py` has the tester's job, a slice of what may be a function, and twenty drawn trees of rules.

**Cost.** None. Such a loop runs in the driver. It splits if the rules call a named method.

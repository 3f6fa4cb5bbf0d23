# wrong-2160: More short cuts of the lowering had no ground

**Found by** a developer (a model), who read every permission in `frontend/lower`, and by the cases of an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| `kept = d.keys()` or `enumerate(a)` in a loop went on showing the copy of a dict's subclass or of an array | a view is no copy, so storing it was not checked | no variable may reach a view of a copy |
| two results of a cached `re.match` were unequal | a match cannot change, but equals only itself | such a result needs its cache if the loop compares any |
| `x < None` gave False where `__lt__ = __eq__` | the operator was worked out from which method had declined | it is passed in |
| `1 + x` gave `NotImplemented` where `__radd__` returns `self.__add__(other)` | a method declined only if its source had the word | its result is looked at |
| `key=None.get` did not raise for an empty list | the method was looked up for each item | it is required first |
| a constant `np.poly1d` was true | anything callable but a class was taken for true | only what has no `__bool__` and no `__len__` is |
| `from .math import floor` in a loop imported `math` | the level was not read | it is left to the driver |
| `print(x, flush=y)` did not ask `y` | the option was skipped | it must be a scalar |

**Test.** `language/copies.txt`, `caches.txt` and `special_methods.txt`, by `test_permissions.py`; the polynomial is in `package_jobs.txt`.

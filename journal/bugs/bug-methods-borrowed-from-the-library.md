# Methods that a class borrows from the library were left out

**Found by** an independent tester (a model).

**How it showed.** With `__str__ = Enum.__str__` in an `IntEnum`, as Python's documentation advises, a job's text had `0` for `Size.SMALL`. A dataclass lost `_asdict = dataclasses.asdict`.

**Cause.** The client took any function of `enum`, `dataclasses` and the like for one that Python had put in the class. So did the splitter, for any function that is not the job's.

**Fix.** Only what Python makes for that very class, under that name, counts as generated. Any other is sent by its place in the library, and a class with such a special method stays in the driver.

**Tests.** The `borrowed_` cases of `tests/client/state.txt`.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines. The first fix refused a generic named tuple from Python 3.12, whose hook is wrapped; a tester found that.

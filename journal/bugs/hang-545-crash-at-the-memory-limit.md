# hang-545: A job at its memory limit crashed

**Found by** an independent tester (a model).

**How it showed.** Now and then, `Internal` with `pybind11_fail: Assertion !PyErr_Occurred()`, in place of `LimitExceeded` or a thriftier run.

**Cause.** Each of pybind11's constructors ends in that assertion when CPython cannot allocate.

**Fix.** The job's processes have their own `__assert_fail`, which ends them for lack of memory in that case. To check each constructor's caller would leave a remainder.

**Test.** `tests/worker/allocation_test.cpp`. With the fix undone it fails, as the assertion aborts.

**Cost.** None.

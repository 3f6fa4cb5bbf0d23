# wrong-1944: `to_pandas` rounded NumPy's whole numbers, and dropped labels

**Found by** an independent tester (a model).

**How it showed.** 1790000000000000123 beside a None became 1790000000000000000. A series lost its index, and a frame gave its column names as rows.

**Cause.** Only `int` itself counted as whole, and anything iterable as a list.

**Fix.** Any `Integral` counts. A series is taken as a dict, and a frame keeps its columns and named index.

**Tests.** `test_numpys_whole_numbers_are_not_rounded_either` and the next in `tests/system/test_exports.py`.

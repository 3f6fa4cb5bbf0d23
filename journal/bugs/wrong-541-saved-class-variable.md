# wrong-541: A save made a column of a class variable

**Found by** an independent tester (a model).

**How it showed.** A dataclass's `ClassVar` or `InitVar` became a column, or had the save refused.

**Cause.** The save read `__dataclass_fields__`, while JSON results used `dataclasses.fields`.

**Fix.** Both call one function.

**Test.** `test_a_saved_dataclass_has_only_its_fields` in `tests/system/test_result_names.py`, which fails without the fix.

**Cost.** A table that such a save made earlier has that column, which later appends leave out.

**A second tester (a model)** timed a save of 500,000 dataclasses at 3.6 s, against 1.9 s on 0.4. The function no longer calls `dataclasses.fields` for each. That was not timed again.

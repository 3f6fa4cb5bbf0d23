# The totals of a rollup loaded if their gaps said `(null)`

**Found by** an independent tester (a model).

**How it showed.** Tools for SQL write a missing value as `(null)`, `[NULL]` or `<null>`. The subtotals of such a `ROLLUP` loaded as records, so sums doubled.

**Cause.** Totals without a word are known by their gaps, and these were no gaps. A column of numbers with one stayed text, too.

**Fix.** They are missing values wherever `NULL` is one. In a column of text they stay text.

**Test.** `test_a_rollup_as_a_tool_for_sql_marks_it` in `tests/system/test_load_totals.py`.

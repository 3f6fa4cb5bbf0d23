# wrong-2295: Bools in DuckDB's lists and structs were stored changed

**Found by** an independent tester (a model).

**How it showed.** With `arrow_lossless_conversion`, `[true, false, true]` became other bools. No release has it.

**Cause.** DuckDB 1.5.1 declares them as bytes, and writes bits. That type was taken at any depth.

**Fix.** It is refused below the top level, and the error names the setting.

**Tests.** `test_nested_bools_are_right_or_refused`.

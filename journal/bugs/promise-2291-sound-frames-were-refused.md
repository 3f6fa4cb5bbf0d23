# promise-2291: The fixes for frames refused four sound programs

**Found by** an independent tester (a model).

**How it showed.** Polars's `collect_batches()` did not load. An unnamed outer level that only numbered the rows was refused. So were a DuckDB statement that is prepared and executed from one line while the table changes, and `pyarrow.table(table)` with decimals of over 38 digits. Release 0.6 runs them all.

**Cause.** Every object of Polars was taken for a frame, and every unnamed outer level for keys. A call is known only by its stack, and a stream's reader is not known at all.

**Fix.** Batches are checked and kept one frame at a time, and a level that counts the rows is left out. The last two stay open: that statement looks just like a recursive query, and Arrow's call just like DuckDB's. Both errors name `to_arrow()`.

**Tests.** `test_the_batches_of_a_lazy_frame_load` and `test_an_outer_level_that_numbers_the_rows_is_left_out`. `test_a_statement_is_prepared_and_executed_from_one_line` is an expected failure.

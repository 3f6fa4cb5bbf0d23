# `is` and `id` on a second table's records

**Found by** an independent tester (a model), reading the code.

**How it showed.** `sum(a.limit for a in accounts if a is not best)` included `best`, and `id` gave 2 or 3 values for 300 records.

**Cause.** Each loop over a second table makes new named tuples. The hooks of `is` and `id` only banned passes for a tuple, which does not help here.

**Fix.** Such a record counts as made anew, as a field does. So the job starts again as plain Python, with the table as one list.

**Test.** `test_a_second_tables_record_is_one_object`. Lists that are never built were right already, and now have cases in `near/shared_elements.txt`.

**Cost.** A job in which `is` meets two equal records of a second table, or `id` one, is sequential, and holds the records in the driver.

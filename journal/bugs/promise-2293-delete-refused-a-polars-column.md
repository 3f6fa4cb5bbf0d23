# promise-2293: `delete` refused a Polars column of keys

**Found by** an independent tester (a model).

**How it showed.** `table.delete(frame["id"])` failed, where 0.6 deletes.

**Cause.** The fix of wrong-1940 read anything with Arrow's C stream as a table, there too.

**Fix.** `delete` takes its keys as before.

**Tests.** `test_a_column_of_polars_names_the_keys_to_delete`.

# wrong-1006: Returned records did not act as scanned ones

**Found by** an independent tester (a model).

**How it showed.** `pd.DataFrame(result)` of returned records had one column of objects, and `r["amount"]` raised. The same function over `scan()` gave a column for each field.

**Cause.** All three writers of results made a `SimpleNamespace` of a record, which is older than records that act as dicts.

**Fix.** They write the client's `Record` with its table's key, so returned records also hash, and a set of them comes back. A request that brings no support module has no such class, and still gets namespaces.

**Test.** `test_returned_records_act_as_scanned_ones`.

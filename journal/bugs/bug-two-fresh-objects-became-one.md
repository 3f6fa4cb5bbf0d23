# Two objects made by equal calls became one

**Found by** an independent tester (a model), reading the code.

**How it showed.** `KeyError(t.country) == KeyError(t.country)` was true in a loop. So it was for hash objects, `SequenceMatcher`, `string.Template` and `struct.Struct`.

**Cause.** Equal pure calls are merged when nothing can change their result, but these results are compared by identity. A piece also compares the last two by what they are made of.

**Fix.** In a loop that compares or hashes such objects, their calls are not merged, and a `Template` or `Struct` is made only by the driver.

**Test.** `tests/differential/language/near/types.txt`.

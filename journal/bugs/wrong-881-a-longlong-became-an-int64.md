# wrong-881: A NumPy `longlong` became an `int64`

**Found by** a model, which compared NumPy's scalars with their pickles for [wrong-880](wrong-880-a-numpy-string-lost-its-last-nul.md).

**How it showed.** `isinstance(a[0], np.int64)` is false for an array of the dtype `"q"`, and was true in a job that was sent one, or in a split loop. A lone `np.longlong` as a parameter was refused. `ulonglong` did likewise.

**Cause.** A dtype pickles as its kind and size, which two classes share.

**Fix.** These dtypes go by their letter, to a job and to its pieces, as they did in results. The dtype `"c"` still arrives as `"S1"`, which is equal to it and has the same class of items.
An independent tester (a model) found that the first fix made records of a `"q"` with fields, and missed `">q"`. The first now goes by its pickle again, and the second by its byte order and letter.

**Tests.** `test_an_array_of_longlong_keeps_its_class`, `test_an_unusual_array_of_longlong_keeps_its_items`, and cases of wrong-880's.

**Cost.** Not timed.

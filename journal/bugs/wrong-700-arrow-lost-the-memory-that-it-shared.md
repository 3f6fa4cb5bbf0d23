# wrong-700: Arrow's arrays lost the memory that they shared

**Found by** an independent tester (a model), as a lead, and shown by a developer (a model).

**How it showed.** With `a` and `pa.array(a)` both sent or returned, a change to `a` did not show in the other. The same held for a frame and its `Table.from_pandas`, and for series backed by Arrow.

**Cause.** Only NumPy's arrays were compared for overlaps, and only through their `base`. Arrow does not tell whose memory it uses.

**Fix.** Its buffers are compared by address. One that lies in an array which travels too, and can be changed, is rebuilt over that array. One over a sent `bytearray`, or inside a returned nested column, is refused.
Watching what Arrow pickles was not enough, as pandas copies a column before it pickles it.

**Test.** The three tests of Arrow in `tests/client/test_array_memory.py`.

**Cost.** A job with such a pair is packed again. Twice in turn, a frame of 300 columns with its table took 1.0 and 1.2 s, and 0.1 s in 0.4. So did 500 batches of one table: 1.3 and 1.2 s.

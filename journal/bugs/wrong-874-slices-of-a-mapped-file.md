# wrong-874: Slices of a mapped file no longer shared their memory

**Found by** an independent tester (a model). Release 0.4 has it too.

**How it showed.** A job was sent `x[:3]` and `x[1:]` of an `np.memmap`. A write to one did not show in the other.

**Cause.** Other subclasses of `ndarray` go as views of a plain array, with their members. A memmap's members cannot be pickled, so it was left to its own pickle, which copies it.

**Fix.** It goes both ways as a matrix does, with its members but for the mapping.

**What failed.** Another tester found that the first fix sent a whole file with a slice of a quarter, which got such jobs refused. A mapped base now goes only if it is needed. That tester also found that a masked array over a memmap was refused,
and that a series over one could not be returned, though 0.4 ran both. The rest is [wrong-913](wrong-913-what-a-mapped-file-loses.md).

**Tests.** Those of mapped files in `tests/client/test_array_memory.py`.

**Cost.** Not timed. [promise-884](promise-884-views-that-lie-far-apart.md) now applies to such slices.

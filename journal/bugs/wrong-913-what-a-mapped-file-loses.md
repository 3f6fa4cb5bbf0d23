# wrong-913: A memmap in a job is no longer mapped

**Found by** an independent tester (a model). Release 0.4 has it too.

**How it showed.** In a job, `x[1:]` of a sent `np.memmap` is an `ndarray`, and `y.base is x` is false for a sent `y = x[1:]`. A write through one mapping of a file does not show in another that is sent with it.

**Cause.** The file stays on the client, so the job gets a copy with no mapping, and NumPy slices such a memmap into plain arrays. Two mappings have different addresses, so they are not known to overlap.

**Tried.** [wrong-874](wrong-874-slices-of-a-mapped-file.md) brought back the sharing within one mapping, and `filename`, `mode`, `offset` and other attributes. To refuse all memmaps would refuse models that joblib has loaded so, which work.
A subclass of `memmap` is refused for its mapping. Leaving that out only moved the refusal to the check of what the cluster has rebuilt, so that was undone.

**Fix.** NumPy asks only whether a memmap has a mapping. An anonymous `mmap` was tried first, and the job's guard against files refused it. So a whole mapping now lies over a `bytearray` with a `flush`, and its sent views find that through their base.
Two mappings of the same bytes of a file are refused if either can write to it. Paths now come back, so a memmap that was opened by one does too. A subclass is still refused.

**Tests.** `test_a_slice_that_a_job_takes_of_a_mapped_array_is_one_too` and the three after it.

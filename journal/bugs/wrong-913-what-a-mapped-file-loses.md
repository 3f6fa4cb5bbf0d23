# wrong-913: A memmap in a job is no longer mapped (open)

**Found by** an independent tester (a model). Release 0.4 has it too.

**How it shows.** In a job, `x[1:]` of a sent `np.memmap` is an `ndarray`, and `y.base is x` is false for a sent `y = x[1:]`. A write through one mapping of a file does not show in another that is sent with it.

**Cause.** The file stays on the client, so the job gets a copy with no mapping, and NumPy slices such a memmap into plain arrays. Two mappings have different addresses, so they are not known to overlap.

**Tried.** [wrong-874](wrong-874-slices-of-a-mapped-file.md) brought back the sharing within one mapping, and `filename`, `mode`, `offset` and other attributes. To refuse all memmaps would refuse models that joblib has loaded so, which work.
A subclass of `memmap` is refused for its mapping. Leaving that out only moved the refusal to the check of what the cluster has rebuilt, so that was undone.
An anonymous mapping in the job would mend the type of slices. It was not tried.

**Test.** `test_a_slice_that_a_job_takes_of_a_mapped_array_is_one_too`.

# wrong-702: A view that travels without its base has another

**Found by** a developer (a model). **Partly open.**

**How it showed.** A job returned `np.zeros(1000)[:9]`, and its `base.size` was 9. Wide strides are [narrowed](wrong-701-arrays-lost-their-layout.md). A returned slice of Arrow's has the `offset` 0.

**Cause.** Only the view's items travelled. On the way in, the job's code tells whether it could look. Nothing tells what the client will do with a result.

**Fix.** Views come back with their bases, while those add under 16 MiB to the result in all (`SmallBases`). A base stays behind if it could get the result refused: one of a subclass, with objects that are not plain, or that overlaps another oddly.

**Cost.** A small frame's `head()` is now as large as the frame. Twice in turn on a busy machine, nine items of an array of 16 MB took 0.17 to 0.28 s, where 0.4 took 0.04 to 0.07.

A job that puts an attribute's name together as it runs, for anything but a record, is now sent its views' bases too.

**Still open.** To return every base would make the `head()` of a frame of gigabytes fail, and a refusal would hit the same job. Arrays that a split loop keeps have lost their bases before the driver has them. Arrow's offsets were not tried.
A `base` that refuses each use was considered for results. NumPy, pandas and joblib read `base` in ordinary work, so it could refuse a frame long after the job.

**Tests.** `test_a_returned_view_has_its_base` and the three after it, of which the first is an expected failure.

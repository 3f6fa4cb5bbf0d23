# wrong-702: A view that travels without its base has another

**Found by** a developer (a model). **Still open.**

**How it shows.** A job returns `np.zeros(1000)[:9]`, and its `base.size` is 9. Wide strides are [narrowed](wrong-701-arrays-lost-their-layout.md). A returned slice of Arrow's has the `offset` 0.

**Cause.** Only the view's items travel. On the way in, the job's code tells whether it could look. Nothing tells what the client will do with a result, and to return every base would make a frame's `head()` as large as the frame.

**Test.** `test_a_returned_view_has_its_base` is an expected failure.

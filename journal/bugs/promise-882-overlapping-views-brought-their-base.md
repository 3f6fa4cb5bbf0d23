# promise-882: Overlapping views brought their whole base, and the job was refused

**Found by** an independent tester (a model), as the rest of [promise-851](promise-851-a-column-brought-its-neighbours.md). Release 0.4 answers these jobs, but wrongly if they write to one of the views.

**How it showed.** Before pandas 3, a job that was sent a column of objects and a slice of it was refused if another such column could not be pickled. Two overlapping slices of 100 numbers made 610 MiB, since their array did.

**Cause.** To go on sharing their memory, views that overlap were sent as views of their root.

**Fix.** They are views of a `PartOfBase`: a new array that spans the root's sent views, holds only their items, and narrows the gaps that they all have. The root still goes if the job has it or could look at it,
if it lends its memory to Arrow, or if the views have fields or items of another size. The rest is [promise-884](promise-884-views-that-lie-far-apart.md).
The least slice of the root that covers them, which results use, was not tried: a frame that was made from rows has its columns interleaved.

**Tests.** `test_sent_views_that_overlap_leave_other_objects_behind` and `test_sent_views_that_overlap_leave_a_large_base_behind`.
Once, 250 random groups of views had CPython's items, flags, sums and effects of writes, under NumPy 1.24 and 2.4.

**Cost.** [wrong-702](wrong-702-a-view-without-its-base.md) covers these views too. Not timed.

# promise-884: Overlapping views that lie far apart bring the room between them (partly open)

**Found by** an independent tester (a model), who tried the fix of [promise-882](promise-882-overlapping-views-brought-their-base.md). Release 0.4 answers these jobs, but wrongly if they write to one of the views.

**How it showed.** The first 100 rows of a frame of 610 MiB, sent with one of their columns, were refused for their size. So were `X[::10000]` and `X[:, :2]`, each with its first column.

**Cause.** The part was cut from the root as from one line of memory. A frame's block has a row for each column, so the first rows of any frame span nearly all of it.

**Fix.** Each axis of the root is also cut down by itself, and the smaller of the two parts goes. A part is used only if each view's strides keep their signs, order and gaps, from which NumPy chooses its loops.

**Tests.** `test_sent_views_that_span_a_large_base_leave_it_behind`. Once, 2,575 random groups of views kept their items, flags, sums and effects of writes in a part, under NumPy 1.24 and 2.4, and 250 more did in jobs.
Three of those had other bits in a matrix product, with and without the fix, until the client's BLAS ran on one thread.

**Views at both ends,** such as `X[:100]`, `X[:10]` and `X[-100:]`, are put in groups by their bounds. Each group is cut down by itself, and the part holds one after the other. That needs no search for overlaps, which past 100,000 pairs no longer names each view that has one.

**Still open.** Rows with a whole column, and views of an array with fields: `test_sent_views_of_an_array_with_fields_leave_it_behind`.

**Cost.** Not timed.

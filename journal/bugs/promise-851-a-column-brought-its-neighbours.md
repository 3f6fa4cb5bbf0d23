# promise-851: A sent column brought its neighbours, and the job was refused

**Found by** an independent tester (a model). Release 0.4 answers these jobs.

**How it showed.** `wanted=frame["name"]` was refused because another column held `re.Match` objects, or 287 MiB of text. Thirty slices of ten numbers made a request of 343 MiB.

**Cause.** A view was sent with any base of up to 16 MiB. That counted only the pointers of objects, and each base apart. Results had a second, sounder rule.

**Fix.** Both directions use `SmallBases`. A base still goes whenever the job shares it or could look at it.

**Tests.** `test_a_sent_view_leaves_behind_objects_that_cannot_be_sent` and `test_bases_add_little_to_a_job`.

**Cost.** More views travel alone, as all did in 0.4, so [wrong-702](wrong-702-a-view-without-its-base.md) covers them too.

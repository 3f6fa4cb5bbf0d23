# wrong-1580: A `Counter` whose method was replaced after its loop had only its leaders

**Found by** an independent tester (a model).

**How it showed.** A job counted in a `Counter`, assigned its own function to `Counter.most_common`, and called that. The function saw only the entries that the library's would have returned.

**Cause.** The proof that later code takes only the leaders looked at the method when the loop began.

**Fix.** The proof says nothing of a `Counter`, and follows no helper, in a job that may replace a method, a function's code or its defaults. That goes by the source: `setattr`, `patch`, or an assignment to such an attribute of anything but `self`.
A check at the job's end would miss a method that is put back. A held `Counter` is filled for such a method, where its stand-in used to serve the call.

**Test.** `test_a_method_that_is_replaced_after_the_loop_sees_every_group` in `tests/differential/test_leaders.py`.

**Cost.** Such a job counts every key. It was not timed.

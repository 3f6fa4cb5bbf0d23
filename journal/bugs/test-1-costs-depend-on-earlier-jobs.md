# A test of costs depended on the jobs before it

**Found by** an independent tester (a model), who ran the cluster tests seven times; `test_explain_marks_them` failed in four.

**How it showed.** `explain` did not say "calls CPython 2.00 times".

**Cause.** The test was wrong. A worker remembers what CPython answered for the same arguments, also from one job to the next, and a receipt counts only the
calls that were made. All tests of the file used the same ids on the shared cluster, so the count fell whenever two of them met the same worker. On one
worker, release 0.2 reports 2.00, then 1.21 for the same ids, and 2.00 again for new ones.

**Fix.** Each test gets ids of its own. Its assertions are unchanged.

**Test.** `tests/system/test_costs.py`. **Cost.** None.

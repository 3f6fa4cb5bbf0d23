# wrong-1280: A returned factory gave out the same numbers again

**Found** by an independent tester (a model), in the fix of [wrong-1000](wrong-1000-a-local-function-became-a-constant.md). No release had it.

**Showed.** A job filled `defaultdict(lambda: next(IDS))` from a global `itertools.count()`, and returned it. In the client a new key got 0, which was taken, where CPython gives 2.

**Cause.** A local function is made again in the client if the job has left its globals as they were. That was judged by their description, which does not look inside the library's or a package's objects.
A bound method and the module `random` passed for definitions, which hold no state.

**Fix.** A global whose description could hide a change now counts as changed, and so do those two. The function then stays in the cluster, and says so when it is called.
Comparing such objects by their pickles would keep more functions, but would cost every job a copy of its arrays and models before it runs.

The Decimal context was missed at first: after `getcontext().prec = 5` in the job, `lambda x: x / 3` gave 28 digits. A function that computes now stays in the cluster if the job has left its context changed.
To set the client's context instead would change all the caller's later sums. The generator behind `np.random.rand` belongs to the process, and a returned function uses the client's.

**Test.** `test_a_factory_does_not_start_again_from_the_clients_state` in `tests/client/test_returning.py`.

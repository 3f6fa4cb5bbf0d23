# wrong-919: A generator's effects on a variance's arithmetic, or on weights, came too early

**Found by** an independent tester (a model), as the rest of [wrong-912](wrong-912-items-were-used-after-their-generator-ended.md). Releases 0.4 and 0.5 have it.

**How it showed.** `variance(generator, mean)` of Decimals differed if the generator held a `localcontext` while it yielded, as CPython subtracts and squares inside that context. In a loop's body, `fmean(generator, weights)` answered where CPython raises, if the generator filled the weights.

**Cause.** The numbers were listed first, and the library's function ran afterwards.

**Tried first.** Comparing a list of weights before and after missed other kinds of weights, and a change that is undone. Comparing any kind cost too much memory, and showed in their own `__iter__`.
Dropping the two models would have made every such variance and weighted mean sequential.

**Fix.** The variance's model works out each square as its item comes, as the library does, and still splits.
The mean's model copies nothing now. It goes on if the weights cannot change, or if the review of its loop has shown that the generators change nothing at all. Otherwise the job starts again with the real function.
In a loop's body, each weight is compared as its item comes. Numbers of the job's own classes get the real function too.

**Cost.** A weighted mean is sequential if its weights are a list and its generator has any effect, or if they are of the job's own class.

**Tests.** `tests/differential/test_gathering.py`.

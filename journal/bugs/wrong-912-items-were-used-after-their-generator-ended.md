# wrong-912: Items were used only after their generator had ended

**Found by** an independent tester (a model). Release 0.4 has it too.

**How it showed.** `OrderedDict` of pairs that were lazy, or one list filled again, had only the last record's entry. `fmean` of two generators that drew from one seeded `Random` swapped their draws.
`geometric_mean` of a changing object saw its last value. `OrderedDict` and `multimode` moved the effects of a `__hash__`, which the fix of [hang-863](hang-863-a-harmless-len-stops-all-splitting.md) had uncovered again.

**Cause.** One model listed the first argument and then called the real function. It stood for every function that reads all of that argument once, but is right only for those that begin by listing it.

**Fix.** `OrderedDict` and `multimode` have loops of their own. The means and variances list only numbers, and anything else gets the real function. `fmean` lists its weights first, and gives up if reading the data has changed a list of them.
In a loop's body, the functions of `statistics` keep the old model: the tests' cases were right there.

**What failed.** Another tester found that the first fix copied any weights twice, and had `multimode` sort all its counts. Both ran out of memory on 4 million records, where 0.4 answers, and weights of the job's own class were gone through too often.
Now only a list beside a generator is copied, once, and the counts are read as the library reads them. That tester's jobs were run again by hand; their memory has no test. The one with two lists only just fits, and failed in one of two runs, as it did in both on 0.4. The rest is [wrong-919](wrong-919-a-generator-s-effects-on-a-mean.md).

**Tests.** `tests/differential/test_gathering.py`. Eight of its twenty cases of order failed without the fix.

**Cost.** `OrderedDict` of a generator and keywords has no model, so that loop is sequential. Not timed.

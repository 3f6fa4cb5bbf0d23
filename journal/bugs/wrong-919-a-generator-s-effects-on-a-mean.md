# wrong-919: A generator's effects on a variance's arithmetic, or on weights, come too early (open)

**Found by** an independent tester (a model), as the rest of [wrong-912](wrong-912-items-were-used-after-their-generator-ended.md). Release 0.4 has it too.

**How it shows.** `variance(generator, mean)` of Decimals differs if the generator holds a `localcontext` while it yields, as CPython subtracts and squares inside that context. In a loop's body, `fmean(generator, weights)` answers where CPython raises, if the generator fills the weights.

**Cause.** The numbers are listed first, and the library's function runs afterwards.

**Tried.** For weights outside a loop's body, a list is compared before and after. Comparing any kind of weights cost too much memory, and showed in their own `__iter__`.
Dropping the two models would end it, but would make every such variance and weighted mean sequential. That was not done, nor was dropping them only for generators with effects.

**Test.** `test_a_variance_is_computed_in_its_generator_s_context`.

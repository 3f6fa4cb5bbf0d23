# A NaN's sign, and the order of some sets

**Found by** the project's own documents.

**How it showed.** `copysign(1, nan * -1)` was 1 in the client and -1 in a job. A set of strings, or one that holds None, has another order than in
the client.

**Cause.** Of 840 operations that give a NaN, the embedded library differed from Debian's `python3` only in `x * -1` and `x / -1`, which its compiler
has made negations. Two builds from conda-forge agree with Debian's there. A set's order follows from hashes: those of strings depend on a seed that
each Python process draws, and None's on its address.

A returned sum could also have the other sign than its only NaN. A subtraction became the sum of negations, and LLVM moves negations across products and sums.

**Fix.** Those two operators keep the sign. A float is subtracted as `x * -1`, and native code gives up a record whose computed addend is a NaN.

**The rest stays open.** Where two NaNs of opposite signs meet there is no one answer: conda-forge's 3.11.17 gives `nan + -nan` a minus in a function's first seven calls, and a plus
once it has specialised the addition. Debian's 3.11.2 always gives a plus. A job could have the client's order only if the driver, every worker and native code hashed with the client's seed.
CPython takes its seed once, at its start, and caches hashes in every string and dict, while our processes are forked from one that has started and
serve many jobs. Refusing every job that goes through a set of strings would refuse ordinary ones whose answers do not depend on the order.

**Test.** The sign: `tests/differential/language/near/types.txt`, and `test_nan_signs.py`, with an expected failure for opposite signs. The orders: two expected failures in `test_set_order.py`. The generator of
collections puts None into sets again.

**Cost.** One more test for each product or quotient of a float that CPython runs, and for each computed addend in native code. In three turns with the old build, a sum of
products by country took 2.86, 2.84 and 1.96 ns a record before, and 2.88, 2.84 and 1.88 after. A record whose computed addend is a NaN runs in the Python engine.

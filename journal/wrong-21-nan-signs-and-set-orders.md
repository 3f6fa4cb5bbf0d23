# A NaN's sign, and the order of some sets

**Found by** the project's own documents.

**How it showed.** `copysign(1, nan * -1)` was 1 in the client and -1 in a job. A set of strings, or one that holds None, has another order than in
the client.

**Cause.** Of 840 operations that give a NaN, the embedded library differed from Debian's `python3` only in `x * -1` and `x / -1`, which its compiler
has made negations. Two builds from conda-forge agree with Debian's there. A set's order follows from hashes: those of strings depend on a seed that
each Python process draws, and None's on its address.

**Fix.** Those two operators keep the sign. **The rest stays open.** Where two NaNs of opposite signs are added or multiplied, the builds that clients
have disagree among themselves. A job could have the client's order only if the driver, every worker and native code hashed with the client's seed.
CPython takes its seed once, at its start, and caches hashes in every string and dict, while our processes are forked from one that has started and
serve many jobs. Refusing every job that goes through a set of strings would refuse ordinary ones whose answers do not depend on the order.

**Test.** The sign: `tests/differential/language/near/types.txt`. The orders: two expected failures in `test_set_order.py`. The generator of
collections puts None into sets again.

**Cost.** One more test for each product or quotient of a float that CPython runs.

# promise-716: A negative seed was refused

**Found by** an independent tester (a model).

**How it showed.** `--sample 0.1 --seed -1` was refused, where 0.4 took it. No release had this.

**Cause.** Unsigned options had come to refuse negative numbers, but any 64 bits will do for a seed.

**Fix.** A negative seed stands for its bits again.

**Test.** The two seeds of `count` in `tests/system/test_trying_jobs.py`.

**Cost.** None.

# An abandoned Python `load` went on until its timeout

**Found by** an independent tester (a model).

**How it showed.** While the cluster was away, a `load` that got Ctrl-C, or whose source raised, went on trying its pages for up to 300 s.

**Cause.** Leaving the pool of threads waited for every page, and nothing told them to stop. A developer (a model) saw the same in loads of text: only `KeyboardInterrupt` ended the program that reads the
files, so after any other exception, as from a handler of `SIGALRM`, it was awaited and went on to commit.

**Fix.** No page is tried again once the load has failed, and none is awaited. The log refuses one that arrives after the load was abandoned. Any exception ends the program.
An attempt that a paused node holds still runs out in its thread, which Python awaits when it exits.

**Tests.** `tests/python/test_abandoned_loads.py`.

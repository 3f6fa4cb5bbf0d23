# A cache was dropped though a name that its function reads was bound again

**Found by** an independent tester (a model), reading the code.

**How it showed.** A cached helper read `pattern`, which a loop around the passes compiled anew. CPython keeps the first pattern's results, and the job gave each pattern's own.

**Cause.** The test of purity counted the statements that bind a name, and not how often they run. It also overlooked results that a handler had cached while the name was still unbound.

**Fix.** The one binding must be in the name's own scope, and in no loop. If the function has a `try` or a `with`, the binding must also come before it.

**Tests.** `near/names.txt`.

**Cost.** Such loops run in the driver. The 600 jobs of `tests/unseen` kept their modes and engines.

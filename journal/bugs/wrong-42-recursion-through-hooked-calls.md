# Recursion through `sum` or `map` ended early

**Found by** an independent tester (a model), reading the code.

**How it showed.** `1 + sum(size(w) for w in child[v])` raised `RecursionError` on a chain of 400, where CPython reaches 490. With a raised limit the driver
died at about 7,000 levels, where CPython passes 16,000.

**Cause.** The hook calls `sum` from C++, which counts towards the limit, while CPython's specialised calls do not. It also takes over twice the C stack.

**Fix.** The hook gives that level back. A `RecursionError` that passes through a model starts the job again without models. Drivers and workers may grow
their stacks to 64 MiB, if the node's hard limit allows.

**Tests.** `tests/system/test_recursion.py`.

**Cost.** A job that raises `RecursionError` inside a model runs twice. Stack that is not used costs nothing.

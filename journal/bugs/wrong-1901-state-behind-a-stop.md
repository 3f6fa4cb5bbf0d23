# wrong-1901: State was stale behind a stop

**Found by** an independent tester (a model).

**How it showed.** After `Money(x) != 0` with the usual `return NotImplemented`, `& ~Flag.A` of an `IntFlag`, or `return report(t)` under a handler of the job's own exception, the loop read the previous record, a flag or a heap as it was at the start of the pass. The loop was parallel and native. 0.5 was right.

**Cause.** Only a stop with a reason kept all state. The lowering has some twenty kinds without one, such as a failed check of a type. Code behind them was never lowered, or was folded away, so the variables that only it reads seemed dead.

**Fix.** The default is turned round. An exit is marked where it is emitted, and any other stop keeps all state unless a trial simplification removes it. The same flag now keeps `groupby` from reading ahead, where a change to its filter behind such a stop was missed too.
A `break` under `finally`, and a `return` or `raise` under any handler, are no exits. See [the lowering's permissions](../permissions-of-the-lowering.md).

**Test.** `language/stops.txt`, by `test_permissions.py`.

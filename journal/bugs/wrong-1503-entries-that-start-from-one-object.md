# wrong-1503: Entries that started from one object all got the grand total

**Found by** an independent tester (a model). Release 0.5 has it.

**How it showed.** With `d = defaultdict(lambda: ZERO)`, `d[k] = Money(d[k].v + x)` changed `ZERO` itself, so every key had the sum over all keys. So did a list as the start, and `d[k] = ZERO` in the loop.
Once operators were inlined, `d[k] += Money(x)` did it too.

**Cause.** An entry that is rebuilt from its own parts is taken for one that is changed in place, so that each part can fold. The prover asked whether the dict's entries *at the loop's entry* had other holders.
It did not ask about the objects that the loop puts there.

**Fix.** It also requires that no other variable reaches a mutable object which the entry may hold (`plan/prove/prove.cpp`). A factory gets a shared object only through a variable.

**Tests.** `tests/differential/team_code.txt`: "entries that start from one object are replaced". The tester's generator had 6% wrong of 1,000 jobs, and now has none.

**Cost.** Such a loop is regrouped or partly parallel. One that starts from a new object, a tuple or a frozen dataclass folds as before.

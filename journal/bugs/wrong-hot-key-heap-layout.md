# A hot key's heap came back in another layout

Found by an independent tester (a model), before any release had hot keys split. A job that kept an account's best few in a heap, beside a list of its amounts, and then read `list(top)`,
got the right entries in the wrong order, but only for an account large enough to be split.

**Cause.** A hot key's records, and the loops that end it, are planned as loops of their own. `VariableFacts::layout_seen` covers sets and heaps alike, and `driver/hot/workspace.cpp` set it from
what the pass's program says about sets alone. So the inner plan took a carried heap for one whose layout nobody sees, and dropped the pushes that were later displaced.

**How it was found.** 87 jobs written by hand were right. A generator that mixed heaps, windows, running sums and positions with growing state got one wrong in about 3,200.
`random_hot_keys.py` had no heap at all. A first test passed without the fix: the inner plan does not fold every heap, so each case has to be seen to fail.

| option | outcome |
|---|---|
| always say that the layout is seen | not tried: sets that are only measured would be held with their order, and one that loses members would get no cell |
| carry each variable's fact in the program | not tried: a group's own variables have no such fact, since their readers are inside the loop |
| say that it is seen, for anything but a set, in an excerpt that calls `heapq.heap*` | chosen |

**Cost.** In a hot key, `heappushpop` and `heapreplace` keep their displaced calls, and a push followed by a pop is not folded, even if the job only sorts the heap. Not measured. Other jobs are planned as before.

**Tests.** The six cases of `test_a_heap_keeps_its_layout` fail without the fix. `random_hot_keys.py` now writes a heap. With the fix, 3,600 more generated jobs, with heaps in dicts too, were right;
a third of them split a hot key.

# hang-1461: A deep tree of rule objects takes half a minute to plan

**Found by** CI: under the sanitizers `test_rules_of_rules[17]` passed the harness's 300 s. The job got CPython's answer, sequentially, in 23 to 37 s, where eab742bf took 3.6 s.

**Cause.** Three factors multiplied. The loop stops at eight records, and was lowered anew after each. Each lowering took 16 attempts, as each finds the classes of the next level of calls.
And each attempt surveyed the loop four times: for the variables' uses, whole records, receivers and timing. Only the last attempt's first and fourth were of any use.

**Fix.** One survey serves an attempt, and uses are described only in the last. A lowering of six attempts or more hands its `Assumptions` to the next of that loop (`Lessons`).

| step, each on top of those above | attempts | s, on a busy machine |
|---|--:|--:|
| before | 128 | 37 |
| keep only the receivers' classes; special methods inferred once for a class, not for each object | 83 | 26 |
| one survey for an attempt; no temporaries in `everything_in` | 83 | 9.5 |
| keep all the assumptions | 32 | 4.1 |

Those 32 include a second try with [numbered objects](../numbered-objects.md).

**What failed.** Remembering a lowering that had failed gained nothing: the lowering succeeds, and the refusal comes later. Keeping only the classes lost them again, since the first attempts
lacked the other assumptions and so found fewer.

**Tests.** `test_a_loop_that_stops_often_finds_its_classes_once` counts attempts. Seed 17 runs under the sanitizers again.

# A budget for planning, and what a slip costs

**The problem.** Two jobs of a few thousand records planned for minutes ([hang-1912](bugs/hang-1912-planning-had-no-end.md)). Nothing bounded inference, and a failed check in the planner ended the driver.

## What is counted

Seconds would give one job different plans on a busy machine and an idle one, and tests could not rely on either. So steps are counted: 20 for an instruction or a special method, and one for each part of an abstract object that is read.

| over the 68,538 plans of the differential tests | steps |
|---|--:|
| median | 9,000 |
| 99% | 600,000 |
| largest | 20,000,000 |
| **budget** | **100,000,000** |

The table was made before special methods were counted. The first count left them out, and was wrong by far: two small trees of `Money` objects took 16 s for eight plans of 14 million steps. A profile showed 45% in comparing methods' names.
With each instruction's methods looked up once, and counted, that is 9 s for eight plans of 31 million, on a busy machine. So the budget is about 3 s of the worst kind of step that we know.

The lowering has a budget for all its attempts, and each plan has another. The surveys that a pass makes between the two have none. They are single inferences, where a plan makes hundreds.

## Large values

The second job had a long list in a variable, and each of a plan's inferences went through it again. Counting those steps would have made every loop beside a long list sequential. Describing it by its type would lose the constant keys that folds rely on.
So a value of over 1,000 parts is described once for a plan, and later inferences copy its abstract objects.

## Slips

Planning changes nothing outside itself. So a failed `CW_CHECK` throws there, and that or any other exception makes the loop sequential, with the reason on the receipt. The lowering touches live objects, so its checks still end the driver.
A slip that costs only time would go unseen in tests that compare answers. So it hits a probe, and the differential harness fails at any probe named `slip.`.

The standard library's assertions are on under the sanitizers. In a whole release build they made no difference that four runs each could show: the fixed mix, on 16 cores with 20 million records and writes, ran at 107.1 jobs a second (102.4 to 108.9) with them, and 107.9 (103.2 to 113.3) without.
They are not in the release yet, as a failed one ends a node, and the cluster's tests have not run with them.

The differential tests also verify the program before each inference, which follows each rewrite. That found no invalid program in 5,795 tests, once it allowed the emits without a sink by which some rewrites mark what to keep.

# hang-1461: A deep tree of rule objects takes half a minute to plan

**Found by** CI: under the sanitizers `test_rules_of_rules[17]` passed the harness's 300 s. It is open. The job gets CPython's answer, sequentially, in 23 to 33 s, where eab742bf took 3.6 s.

**Cause.** Lowering takes 16 attempts, as each finds the classes of the next level of calls, and the inference of the last ones takes a second each. The plan is then refused for a call that cannot be followed.
All of that is repeated about eight times, by the loop's retries and for its guards. Which change made the attempts dearer was not traced.

**What failed.** Remembering, for the job, a lowering that failed after 12 attempts. It gained nothing clear: the lowering succeeds, and the refusal comes later.

**Next.** Keep a loop's `Assumptions` between its lowerings, so that later ones take one attempt, or remember the planner's refusal.

**Test.** That seed still checks the answer in the ordinary build, and is skipped under the sanitizers.

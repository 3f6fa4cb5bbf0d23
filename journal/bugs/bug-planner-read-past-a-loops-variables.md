# The planner read past a loop's variables

**Found by** the developers (models), through the sanitizers, on a new test of shared elements.

**How it showed.** Now and then a job with a held dict of dicts crashed its driver while it was being planned.

**Cause.** Classifying a loop adds variables to a copy of it. When a log had no route, its variables were looked up in the original, which lacks those.

**Fix.** Variables that the original lacks count as not held, which none of them is.

**Test.** The case "it is inside new tuples" of `test_conditions.py`, under the sanitizers. It depends on what lies beyond the list, so it failed in only some runs.

**Cost.** None.

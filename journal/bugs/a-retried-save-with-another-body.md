# A save that was made could report that nothing was saved

**Problem.** `test_changes_are_made_once_under_faults_and_lost_replies` failed in four runs of four. A save whose reply was lost ended in "Nothing was saved; run it again", though it had been saved.
A user who obeyed would apply it twice. No release had this.

**Cause.** The cluster knows the attempts at one change by their label and their body. Since the support module was [built in](../fixed-costs-from-call-to-value.md), a job's first attempt named that module, and later ones sent its text.
So the retry counted as another change, and was refused because of its own first attempt. Deltas were suspected first, but a build without their latest changes failed alike. The audit record showed each refused job beginning
a few milliseconds after its twin had ended.

**Fix.** A save always sends the text. Leaving `support` out of the node's digest would keep the short body, but the digest is taken before the body is parsed, and attempts must agree across releases.

**Cost.** A save's request is 31 kB larger again. Other jobs are unchanged.

**Test.** `test_a_save_is_made_once_by_a_client_that_knows_the_built_in_support` fails without the fix. The history test passed in one run with it.

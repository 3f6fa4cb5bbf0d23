# A key function of `max` ended a job with "two rows have the same key"

Found by an independent tester (a model). The key changed a list and a `Counter`, and the loop had a third fold. It failed once the state was large enough to be
held. Release 0.2 had it.

The specialiser inlines such a key, and leaves the function in the program. `find_logs` took the state that any function names to be within reach of every
handler, and so put sinks that had been split as independent folds into one log.

Whatever a handler's call reaches is logged, so `find_logs` now hides only logged variables, and never in a fold's handler. The first half alone left some jobs failing.
It has no known cost, and was not timed.

Tests: `inlined_key_that_changes_two_containers` in `language/exactness.txt`, and `test_an_inlined_key_folds_one_container_and_logs_another`.

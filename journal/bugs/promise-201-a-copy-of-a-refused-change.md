# promise-201: A copy of a refused change was made

**Found by** an independent tester (a model).

**How it showed.** A proxy sent a save's request twice. The first was refused, and the second was committed later. A delete by prefix once did the same after `Unavailable`.

**Cause.** A save ended its attempt in the log only from the second on, and other changes did not after `Unavailable`.

**Fix.** Every error but `OutcomeUnknown` ends the attempt first. If that cannot be done, the error becomes `OutcomeUnknown`.

**Left open,** as [promise-330](promise-330-a-copy-after-unavailable.md): a node that cannot reach the log at all still says `Unavailable`, and one that has not read a request cannot name its change. The first could say `OutcomeUnknown`, but then every change during an outage would. That was not tried.

**Tests.** Those of copies in `test_repeats.py`.

**Cost.** One entry of the log for each failed save. Some failures while the log is lost are now `OutcomeUnknown`.

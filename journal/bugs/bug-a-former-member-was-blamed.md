# A former member was blamed for an outage

**Found by** an independent tester (a model).

**How it showed.** A voter died, lost its vote to a spare, and came back on an empty folder. In any later outage of the log, errors and `status` said that it had lost entries, and advised `trust-disks`. Nothing was lost.

**Cause.** No leader speaks to a node without a seat, so it never recovers, and it went on saying what held its own log up. Clients show the last such reason that they hear.

**Fix.** A node gives no such reason if the newest voters that it has heard of are three or more and do not include it, and its own log has no later ones. Only the message changes, and not who may vote.

**Test.** `OldVoters.OneThatWasReplacedTakesNoBlameForALaterOutage`, which fails without the fix. **Cost.** None.

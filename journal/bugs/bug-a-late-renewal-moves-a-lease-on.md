# A late renewal could let a snapshot in use expire

Found by an independent tester (a model), by reading. It was shown on the bare state machine only.

**Cause.** A node has one lease. A renewal that committed late, or twice, overwrote a newer one that named an older snapshot.

**Fix.** Renewals are numbered, and one that has been overtaken changes nothing.

**Test.** `State.ALateRenewalDoesNotMoveALeaseOn`. It costs nothing.

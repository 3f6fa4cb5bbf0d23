# promise-2253: `refill` did a part, and said nothing of the rest

**Found by** an independent tester (a model), before any release had `refill`.

**How it showed.** A table had two given-up ranges, and the deletes of one were no longer known. `refill` succeeded without it, and the next step dropped the restored table.

**Cause.** It refused only if no key at all could be refilled.

**Fix.** It refills what it can, names the other keys, and fails. The log does not know whether those were refilled earlier, so the message leaves that to the operator.

**Test.** `test_keys_that_can_no_longer_be_refilled_are_named`. **Cost.** An old give-up, from before a purge, is named too.

# hang-1911: `~Flag.A` crashed the driver

**Found by** an independent tester (a model).

**How it showed.** After `~Risk.TEST` had run in the driver, a loop with a variable such as `{Risk.TEST: []}` ended in a segmentation fault. 0.5 was right.

**Cause.** A member and its inverse refer to each other, and `has_other_holders` recursed with no record of what it had seen.

**Fix.** It keeps a list of its own in place of the stack, and enters a shared object once.

**Test.** "a member that was inverted beside a list" in `language/stops.txt`.

# hang-2254: `refill` crashed node after node

**Found by** an independent tester (a model), before the command was released.

**How it showed.** Two ranges were given up, and a client wrote to the second. `refill` killed its node, and its retry the next.

**Cause.** A page of changed keys had only the key's columns, but an empty one had all that were asked for. Appending one to the other read through null pointers. The first test had one range.

**Fix.** Pages of changed keys have the columns that were asked for.

**Test.** `test_refill.py` now has four ranges.

# wrong-1914: A constant was folded to poison

**Found by** an independent tester (a model).

**How it showed.** `if t.amount < int(1e20)` counted no record.

**Cause.** The body guards its conversion, and never gets past that guard. But LLVM's builder folded the conversion of the literal to the constant `poison`, and then the comparison. The vector loops work out every step for every row, and freeze what may be poison, unless it is a constant.

**Fix.** The builder has a folder that declines to make poison, whatever the step. Such a step stays an instruction, and is frozen like any other. Deciding the literal in `to_integer` was the other option; it would have left shifts, divisions and timestamps to be found one by one.
A module that still has such an operand is not compiled, and hits the probe `slip.compiler`, which fails any differential test.

**Test.** `test_odd_constants.py`. Four of its fifteen constants gave wrong counts on 0.6.

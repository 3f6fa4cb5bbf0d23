# wrong-785: Under groupby, code that the lowering passes over ran out of turn

Found by an independent tester (a model), who tried the fix of wrong-750. Release 0.4 has it too.

**How it showed.** `return finish(log)` in a generator's loop ran before the last group's body. An ending read a stale list if the loop named that list only in an `assert`'s message, a `raise`, a `return` or dead code.
More forms came up in the fixing: a helper that the ending calls with other arguments than the loop, a method that only the ending calls, and an object of which the loop reads one attribute and the ending all.

**Cause.** The check of endings took everything that is written in the loop as checked by the lowering. That skips dead code, leaves a return's value and an error's arguments to the driver, and sees only the named attributes of an object.

**Fix.** The lowering records which expressions it has covered, and how wholly (`LiveLoop::covered`), and an ending may rely on those alone. A `return` in the loop is judged as an ending.
Helpers and methods are followed by the same rule. A check of special methods proved needless, as they are lowered with their class. `break` leads only to the ending, and an exception gives the model up. As a precaution, a generator may hold nothing that runs code when it is freed, and early sort keys pass the same check; the cases tried for those two were right before.

**Test.** `test_what_the_lowering_passes_over_runs_in_its_turn` in `tests/differential/test_generator_endings.py`.

**Cost.** Such a loop is sequential: on a million records, 0.04 s became 0.36 s (two jobs, one run each). So is one whose loop and ending call a helper that has dead code and reads a mutable global.
Three forms that wrong-750 made sequential are split again: an ending that calls `math`, one that calls a pure helper, and `chain` of one generator with fixed values.
These harmless ones stay sequential: `chain` of two generators, as the second is not lowered when the first is approved; a `break` in the last group over a generator, as nothing shows that no one can resume it;
and a last `yield` of a named tuple under `from collections import *`, where the class's maker is not known.

# A loop over many columns got `Internal`

**How it showed.** `getattr(r, name)` for 299 names gave "an instruction cannot run outside its function". With 199 it worked.

**Cause.** No engine runs `kFieldByName`. `plan_loop` unrolls it, or spells it out as a chain of tests. A chain of over 180 nests too deeply, so the loop is sequential, as it should be.
The driver then asks `plan_picking` for the records that matter, and that planner left the instruction in its guards. So the width was only the trigger: a loop that is sequential for its own reasons failed with 199 names too.

**Wrong guess.** The report blamed `plan_solo`, which lacks the same call. But its loops have no current record, so they never hold the instruction.

| option | |
|---|---|
| spell it out in the picking plan too | the chain is as deep there, and its names may come from a list that the driver changes |
| a balanced tree of tests, so that wide loops split | `<` on a name that is no text raises what `getattr` does not. Worth doing as an instruction of the engines, if such loops matter |
| **a record that reaches the instruction is picked** | chosen: it is what picking does at every step that it cannot run |

**Cost.** None for other loops. These read the table in order, less what earlier guards drop.

**Tests.** `test_wide_loops.py`: five loops by name at two widths, and eight written-out loops past the limits on sinks, key words, literals and nesting. The eight passed before the fix.
The five were also run once with 4 and 1,023 names, which takes up to 14 s a case.

# Generating jobs where mechanisms meet

About 97,000 generated jobs had met only four of release 0.4's wrong answers. Each generator had its own states and its own source, none changed a row, and no seed reached a cap such as 50,000 loans or ran with an optimisation off.

`random_mixes.py` takes one or two states and a loop body from `job_parts.py`, and runs them over four kinds of source. The states began as those of `random_hot_keys.py`, which shares them. The other generators keep their own,
but their sweeps draw caps and switches too.

| need | chosen | otherwise (not tried) |
|---|---|---|
| both sides of a cap | `SizeCap`, with one ceiling that a test lowers | a setting for each, which users would see |
| switches off for each seed | the runner sets them between jobs, and forgets its plans and machine code | a new runner for each seed, which would hide what one job leaves for the next |

The first 240 seeds got 11 wrong answers from 0.4, all of wrong-208. After that release's known bugs were fixed, the next seeds found [wrong-320](bugs/wrong-320-read-overtook-a-change.md).
With that fixed, 20,000 new seeds showed nothing. Nor did 240 seeds of each of 19 other generators, with caps and switches drawn.

**A lowered cap made a job hang.** A pass whose summaries are too many is withdrawn, and for a single held list it was then tried again for ever. It was not seen at the usual cap. A floor of four rows did not help,
since a summary counts by its bytes. A single list's summary now has no cap.

**A sweep of `random_iterators.py` had once hung, unexplained.** Three of the 2,000 seeds from 9,130,000 crash plain CPython 3.11, as in `reversed(d)` while keys come and go. `multiprocessing.Pool` waits for ever for a process that has died,
which is the likely cause. Sweeps now stop with an error if one dies, and that generator passes over jobs in which the table of a reversed dict shrinks.

## The sweep after release 0.4

About 103,000 new seeds of `random_mixes.py` ran on builds between 0.4 and 892b6845. The last 78,000 showed nothing. Seeds 124,000 to 147,999 ran on 892b6845 itself.

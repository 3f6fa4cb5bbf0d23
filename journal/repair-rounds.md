# Repairs and float sums across many pieces

**Problem.** [On 990 machines](thousand-machines.md#the-hot-account-again) `velocity` took 16 rounds on average, and a float sum's first round
brought the driver a result for each piece. A piece that is shorter than the window ends with a wrong carry, so each round mended one more seam.

## Options for the window

| option | outcome |
|---|---|
| Cut no piece shorter than the carry | Not built. The planner does not know the window, and recalls and range boundaries cut anyway |
| Let a piece read the records before its start | Not built. They are on another node, and it cannot know how many |
| Repair in lanes: run on through short pieces, and have the store hand the carry on | Built. The seam check still decides, so a lane is only a better guess |

Links then named long deques by SHA-256, since every checkpoint and every hop of a lane had brought the driver two windows.

## Before and after

`bench/rounds.py`, all nodes on 8 threads of a busy VM, at `c7e0fb1` and `71b7606`. First 24 nodes in cells of 6, with 3 million records of which one
account has 60% (medians of 5).

| loop | rounds | kB to the driver | ms |
|---|--:|--:|--:|
| window of 3,000 records | 3 to 2 | 707 to 140 | 31 to 22 |
| of 30,000 | 9 to 2 | 7,667 to 733 | 134 to 44 |
| of 70,000 | 30 to 2 | 18,691 to 1,390 | 429 to 69 |
| of 200,000 | 83 to 3 | 64,149 to 2,357 | 2,369 to 423 |
| last 50,000 amounts | 31 to 2 | 171,723 to 14,323 | 1,483 to 156 |
| average smoothed by 0.0005 | 38 to 4 | 48 to 45 | 78 to 26 |
| float sums in 300 groups | 2 | 962 to 744 | 23 to 20 |

Then `--nodes 64 --cell-size 8 --records 6000000 --hot-share 0.1 --ranges 200` (medians of 3).

| loop | rounds | kB to the driver | ms |
|---|--:|--:|--:|
| window of 70,000 | 20 to 2 | 10,287 to 701 | 299 to 89 |
| last 50,000 amounts | 218 to 2 | 616,620 to 33,273 | 10,387 to 571 |
| float sums in 300 groups | 2 | 1,783 to 976 | 38 to 43 |

The old build shows the many rounds on one machine, which supports the guess made on 990. The loops have the shapes of `velocity` and
`spend_by_category`, but are not those jobs.

**Heads that seed float sums saved bytes and no time here.** The driver's own cell is not condensed, and the second round's results are as large as
before. With cells of 32 the saving should be larger. Neither change has run on separate machines.

## Checking

No answer was wrong in any of these.

| check | size |
|---|---|
| `random_windows.py`, from seeds 810000 and 820000 | 2,000 jobs, 99% with a repair |
| `random_programs.py` from 8100000, and `random_folds.py` from 8200000 | 3,000 and 1,000 jobs |
| random windows on 12 real nodes in cells of 4, through 44 pauses and 20 kills | 1,160 runs, with over 2,300 seeds handed on and 28 divided by heads. The slowest took 20 rounds |

Reading the code found that a [reused result](../docs/internals/jobs.md#repeated-passes) had lost the seed that it hands on, which would end its lane early.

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

## In detail, as of 0.6

### The carry

State that pieces read as well as write is the **carry**. A piece's result is a list of **links**: each
a stretch of keys with its carry in, its carry out and its calls. A pass is done when links chain from the
loop's entry state, with carries equal in types and bits.

| the piece starts | its carry |
|---|---|
| at the table's start | is the entry state |
| on a new leading key, with only per-key state, or with a carry that the loop resets when that key changes | does not matter |
| after a round of totals (running counts and sums) | is computed by a prefix scan |
| anywhere else | is guessed to be the entry state, with checkpoints after 32, 1,024, 32,768, ... records |

Where a guess was wrong, a further round runs from the carry before that seam to the first checkpoint that agrees. All broken seams are
repaired at once.

- **Lanes.** A piece that is shorter than the state's memory ends with a wrong carry too. So the repair before it runs on through it, as one
  *lane* (`runtime/lanes.h`), and the store [hands the carry on](../docs/internals/jobs.md) within the round. A lane ends at a piece that
  was long enough to forget its guess, or after a number of windows. It leaves out the pieces that had no records.
- **Idle pieces.** A filter may leave the carry alone in many pieces on end. A repair goes into only two of them. If those hand its carry on unchanged, the next starts all the rest from it at once.
- **Windows.** A long deque is named in links by its SHA-256. Its items travel compressed, and only from where a repair may
  start (`runtime/sealed_carry.h`).

State that does not forget, such as a hot account's running balance, often composes. From two runs of a link
the driver learns, for each scalar in the carry, whether it forgets its start, keeps it, adds to it (perhaps with a modulus), or takes a
maximum or minimum with it. A link that never made the state is taken to keep it. It forecasts every link's start by those rules and runs them all at once: three
rounds for ints, Decimals and timedeltas, and five to eight for floats. A forecast is only a seed, so a wrong one costs a round.

If no rule fits, the state may only be slow to forget, so longer lanes are tried. After that each leading key gets a lane, if no state outlives it; many such keys get theirs at once. Otherwise one lane goes on
alone, and the receipt says `partly`. [Groups](../docs/internals/groups.md) go to that lane sooner, and so does
state that its first repairs show neither to forget nor to follow a rule. What is known for that beforehand is [relayed](../docs/internals/in-order.md), and never guessed.

#### Measuring

`python3 bench/rounds.py --runs 5` counts the rounds and bytes of such loops on 24 nodes, with a very hot account. It was last run on [release 0.1](earlier-figures.md).
A window comes to the driver about once for each piece, so a long one over the whole table costs pieces times its size.

# Some nodes took every table for empty

**Problem.** On 498 machines, 2 of 68 runs of `daily_flash`, a float sum by channel, took 8 steps and about 10 s, with half a second in the driver. The rest took 2 or 3 steps. Their receipts fit pieces that had listed all their addends, as they do for a small table.

**Cause.** A node estimated a table's size as its own cell's records times the number of cells. A cell that is the home of none of the table's ranges so gave zero, and a small last cell far too little.
Every choice by size then went wrong: float sums, recipes, local keys, relays and picking. On 8 processes in cells of 3, five nodes read a one-range table in the driver where the other three picked its records.
That those two runs were driven from such a cell is inferred, and was not checked.

| option | outcome |
|---|---|
| Have the log or the heads report each table's size | Reasoned only. It is exact, but changes messages |
| The mean of the cell's ranges, times the table's ranges | Chosen. With no range in the cell, each counts as 100,000 records, as one of unknown size already did. That is too little for a full range, but of the right order |

`test_rounds.py` submits one job through every node.

## Larger pages for streams

In the same run `sample_for_labelling` took 42 to 86 rounds to bring 88 MB to its driver, in pages of at most 4 MB. A page may now have 16 MB, if that is within a 64th of the job's memory. The gain on separate machines was not measured.

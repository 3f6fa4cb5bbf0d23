# Scoring in the analyst's own batches

**Problem.** A model's bits depend on its batch, so batches must be exactly the analyst's. Their bounds are fixed by position, so the list that collects them was carried state that never forgets.
All eleven batch jobs of a first trial were relayed from piece to piece, or ran in the driver.

## Options

| design | verdict |
|---|---|
| a round of totals that also brings each piece's last items, from which the driver makes every seed | not built. The driver would handle pieces times the batch's size: ten million items on 1,000 nodes |
| lanes that run from one batch's end to another's, and hand the items between them across the seam | not built. It moves the fewest items, but needs new kinds of link and seed, and a float sum would score twice |
| a model of `itertools.batched` that builds a dict of batches and then walks it | it serves one spelling only |
| **the list becomes `lists[count // size]`** | built. The count is a running total and the dict is state at a key, so regrouping, positions, folds and exits needed nothing new |

The size is only a guess from the test on `len`. Whenever the number changes, the loop checks that the lists are empty. So the rewrite needs no proof about the flush, and serves inline code,
closures, classes and generators alike. It is tried only in loops with packages: for cheap bodies, moving every item should cost more than a relay. That was not measured.

## What went wrong first

- The new dict was classed as *carried*, since it loses entries, and took nine rounds. Only scalars may be carried in such a plan, and it takes five or six.
- Rows that are lists were taken to be shared, as the old and the new buffer may both hold the same abstract row. A variable is one object at a time, so its alternatives now count once.
- After `if len(rows) < n: continue`, the count had no totals: a slice keeps every return, and so kept the list. The rest of the body is nested first.
- `batch[i].id`, with `i` from `argsort`, was refused, as any library value might be a slice.
- `sort_values` stopped every piece, though it worked on one row. pandas hashes `numpy.nan` for a cache, which the watch on NaNs took for the job's question.
- Batches of thousands were all scored by one piece, though the pass was called parallel. Cuts lie at blocks, so each fell inside a batch and was removed. Now it moves to the batch's start.
- `ids, rows = zip(*batch)` put each row in a second list, so rows counted as shared. A list that no variable keeps is now passed over, unless a kept one may be filled from it.
- The rounds before the scoring ran in Python, since a sink's handler used the package.

## One array of all records

Trees score each row by itself, so a long array is cut into parts of about 8,000 rows, which go through the pass over a driver's items. The array is still made in the driver, so that pass is `partly`
and bounded by its memory. Not making it would need a stand-in for an array.

## Costs

`bench/packages.py --records 400000` under Python 3.13, on four cores of a machine with four times as many busy processes as cores. Seconds of processor time in three runs; the first of all includes the imports.

| model | the job in plain CPython | the cluster |
|---|---|---|
| isolation forest | 3.10, 2.93, 2.66 | 6.09, 3.28, 3.64 |
| LightGBM | 2.03, 2.22, 2.31 | 2.55, 2.50, 2.48 |
| small network | 0.43, 0.44, 0.35 | 0.72, 0.68, 0.59 |

## The small network

The goal is 0.7 of plain CPython's speed. In a profile of a million records, NumPy and BLAS had 31% of the cluster's time, the workers' CPython 28%, and their own code 16%, mostly the Python engine.
The node had 7%, and the driver and the zygote 4%. So I looked at what a record costs before its batch is full.

| design | the cluster's seconds | plain CPython's against that: median, and of the sums | NumPy's and BLAS's share, in three profiles |
|---|---|---|---|
| before | 1.45 (1.37 to 1.86) | 0.59 (0.47 to 0.79), 0.62 | 31.5, 31.0, 31.4% |
| `append`, `len` and tuples without a call or its checks (`direct_lists`) | 1.32 (0.96 to 1.61) | 0.64 (0.59 to 1.03), 0.70 | 35.2, 36.7, 35.0% |
| the batch's list looked up once for each record, not at each use | 1.50 (1.17 to 1.77) | 0.62 (0.46 to 0.72), 0.60 | 32.2, 31.9, 30.3% |

Each is by itself, in nine warm runs of the benchmark's job, taken three at a time in turn. The machine was so busy that plain CPython took from 0.67 to 1.12 s.
The libraries' work is the same in all, so their share is the steadier measure: by it the first design saves 12%, and the second nothing. Neither is in the tree.
The second is commit fe99bef1. The first is 7e2ef52d, which passed 1,333 differential tests and 227 with packages, but came after release 0.4 was closed to speed work. It is worth applying again.

**The goal is not met, and these runs do not show that the first design alone would meet it.** A job also pays about 0.1 s for its driver, which tells in smaller tables.

## What remains

- `while batch := list(islice(it, n))` is sequential, and so is `batched` over `groupby`.
- So are `np.fromiter` of a generator, a dict of arrays that are changed, a frame of whole records, and networkx in a loop.
- The first round of rows is given up and run again, once the log proves large.
- A job whose batches keep arrays starts again if they are held.

`tests/client/test_package_batches.py` has the spellings, near misses and a generator.

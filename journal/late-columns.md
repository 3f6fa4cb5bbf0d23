# Reading less, and computing on fewer rows

**Problem.** A job with small state spent its time on rows that its filter drops: every column was checked and decoded for every row, and the tally loop computed on every
row even where a third passed. 91e379a had late columns and dense rows, and had deleted three rewrites that served the fixed mix alone. Each part was measured again here.

Figures are `native_bench`'s ns a record on one core, scan included, with and without a switch in turn, three runs each. The machine's load was 50 to 100 on 32 cores.

## Late columns

A column that the filter does not read is left alone in a block where no row passes, and is then not prefetched for the next. 91e379a went on to read only the 256-byte slices
that hold the rows which pass (`storage/few_rows_reader.cpp` there). Their checksums are not stored, so each worker takes them from a block that it has once checked whole.
Both were built here, and timed on jobs that were picked to suit them, two runs each.

| job, on a million payments | neither | late columns | with slices |
|---|--:|--:|--:|
| `batch3.reversals_for_reconciliation` | 5.8-6.0 | 2.7-2.8 | 2.2 |
| `tuning.merchant_fraud_cases` | 4.4-5.0 | 3.3-3.5 | 2.8 |
| `tuning.subpoena_export` | 8.3-9.1 | 6.8-7.1 | 6.8-7.3 |
| `batch2.review_queue` | 7.1-8.0 | 7.0-7.1 | 6.1-6.6 |
| `tuning.merchant_decline_breakdown` | 3.2-3.3 | 3.4 | 3.0-3.1 |
| `batch3.merchant_portal_page` | 11.4 | 10.5-11.4 | 11.2-11.6 |
| `tuning.review_queue` | 6.0-6.4 | 6.4-6.6 | 5.9-6.7 |
| `tuning.fx_exposure` | 2.8-2.9 | 2.7-2.9 | 3.0-3.2 |

Neither moved the fixed mix beyond the noise.

**The slices were left out.** They gain at most 0.7 ns, and that is the best of nine scans by one process. A worker keeps nothing from one user for the next, so among 300 it would seldom meet a block
twice, and would pay for the checksums without using them. They also take 280 lines and up to 32 MiB a worker, and cannot read compressed text.
Reading wide text by the row needs stored checksums and smaller units of compression, which is a new segment format. The engine already tells `read_late` which rows it needs.

## Dense rows

The filter runs first if a count of the two loops' instructions says so, and the rows that pass are moved together. That needs no new compiled code, since those rows are just a
shorter batch. The costly calls of a tally loop are then made for them alone.

| job, on a million payments | without | with |
|---|--:|--:|
| `batch3.score_correlations` | 52.1-53.3 | 37.3-39.7 |
| `tuning.repricing_impact` | 17.2-18.6 | 9.7-11.2 |
| `tuning.fx_exposure` | 2.6-2.8 | 2.6-2.8 |

91e379a measured 1.57 times on a sample of its 21 jobs, and nothing on the fixed mix.

The first choice of dense rows goes by the rows that had an effect in the tally loop. A filter with many rows in doubt passes far more, so its own last count is remembered too, and fades.

## Calls of libm before a test

Analysts often compute a score and then test something else. The filter may drop a row only if no call on it can fail, and it had bounds only for `exp` and `log`.
So `sin` before a test cost 25 ns a record, and after it 1.6.

| option | verdict |
|---|---|
| move the call below the test | it would hide the `ValueError` of a row that is dropped, unless its argument is checked anyway |
| a vector libm | other bits, so it could only give bounds, at many times the cost |
| **a table of limits on the argument, and on the result** | chosen. The body still makes every call whose result is used, so the bits are libm's |

A haversine needs more than -1 to 1, since its `sqrt` and `asin` must be shown safe too. So `sin` and `cos` get a corrected parabola, whose greatest error in 2.2 million trials up to 1e9
was 0.00109; the margin is 0.0012. `pow` goes through the bounds of `log` and `exp`. A square is known not to be negative, and may be a factor or be tested against zero.
The tally loop does not use these bounds, as they would leave in doubt the comparisons that its calls decide.

| computed before a test of two text fields, on `txns` (one run) | before | now | written after the test |
|---|--:|--:|--:|
| `sin(x)` | 24.9 | 2.3 | 1.6 |
| `tanh(x / 100)` | 24.2 | 1.8 | 1.6 |
| `atan2(x, 7.0)` | 26.8 | 1.8 | 1.7 |
| `erf(x / 100)` | 12.2 | 1.6 | 1.5 |
| `asin(sqrt(sin(x) ** 2 * cos(x) ** 2))` | 104.6 | 6.0 | 3.2 |

Still computed for every row: `fmod`, a power of a negative number or to an exponent that itself needs libm, and functions that only the machine has, such as `hypot` and `gamma`.

## Three rewrites for the fixed mix

By the mix's weights its loops take about 4.9 ns a record, counting three passes for `reach` and four for `follow_the_money`.

| without | lines | its job, with and without | cost to the mix's loops | verdict |
|---|--:|---|--:|---|
| preimages | 170 | `riskiest`: 4.2-4.7, 4.5-6.2 | 3% | deleted, in "Delete preimages" |
| the scout | 290 | `velocity`: 3.5-5.4, 9.0-10.0 | 8% | kept |
| the scout and lazy windows | 690 | `velocity`: 3.5-5.4, 9.3-15.9 | 14% | kept |

`velocity` was timed at three windows and limits. Bounds already spare `riskiest` its calls of `exp` and `log`, and 91e379a found no gain from preimages on their 15 wide jobs.
It deleted the other two as well, and `velocity` went from 11.4 to 19.3 ns in the whole cluster. Nothing general replaces them: the plain loop mispredicts its `popleft`, and
the branch-free forms had [lost](cost-per-record.md). At 100 jobs a second the mix has about 8 ns a record for everything, so 0.7 ns is too much to give up.
They serve one wide job, with no gain, so they should go as soon as a general mechanism runs that loop in 5 ns.

With all of this entry's changes, three runs in turn on a million records gave 5.8-6.7 ns for `riskiest` beside 4.7-5.3 before, and 4.0-4.6 for `velocity` beside 3.8-4.1.
The other nine loops moved by no more than their runs differ.

A program with a scout has no late columns and no dense rows, since the scout reads the batch by position.

## Tests

`NativeVectorLoops.RandomLoopsBehindAFilterReadOnlyItsRows` draws loops behind four filters, and checks that enough blocks go dense. There, and in the differential tests' table,
a late column has another record's field in every row that was not asked for.
The storage models scan every view again with all columns late, and `Segment.ALateColumnIsReadAndCheckedOnlyWhereItIsAskedFor` damages one.
`NativeFilter.AnyCallOfLibmIsComparedWithALimit` draws nested calls, and `ARowIsKeptIfACallMayFail` puts one argument just outside each domain.

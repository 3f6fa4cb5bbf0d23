# The work that followed release 0.2

Commit 91e379a is a snapshot of work that CI refused. It is reachable from main through a merge that takes none of its changes. Its separate commits were not kept.

## Why it is not in the product

It mixed fixes with speed work, features and a new format of the log's state, in 850 files, and what came next was to be correctness alone. Its fixes were carried
over one by one, and each has its own file here. Shared scans, late columns, deltas, split hot keys, one-step shuffles, broadcasts, standbys, the table of operations and
`chunkwise export` were left out. The snapshot's own `journal/` describes them.

## What it measured

Forty jobs that nobody had tuned to, 20 million records, 16 cores, medians of three runs. Release 0.2 was not run on these jobs.

| mix | jobs/s | DuckDB | p99 in seconds, and DuckDB's |
|---|--:|--:|--:|
| everyday | 17.0 | 22.4 | 11.5, 12.9 |
| incident | 13.0 | 21.7 | 7.1, 13.6 |
| month end | 12.6 | 31.1 | 8.7, 7.2 |
| small state | 22.3 | 31.2 | 10.7, 11.7 |

On 128 one-core machines with writes, one run each, the fixed mix did 70 jobs a second with a p99 of 1.15 s (34 in release 0.2), and the everyday mix 9.6.

## The test that failed

`test_a_long_iteration_goes_on_without_a_lost_node` got the right answer, but the job had started again where the test wanted it to go on from a standby. The test
killed a node as soon as any one table had been backed up, and a job goes on only if every table that it still needs has been. This is from the test's source and
its log; the failure was not repeated. Release 0.2 has neither standbys nor that test: a job that loses its state always starts again.

# Float sums with one scan

**Problem.** An exact float sum needs to know roughly where each piece's sum starts, so it read and filtered the table twice.
`spend_by_category` and `outliers` ran at half of DuckDB's speed.

## Options

All but the last were only reasoned about.

| design | why not |
|---|---|
| guess the starts from a sample | with 300 groups and a 32nd of the blocks, a guess is about 6% off, and a third of all addends would have to be listed |
| fold for eight powers of two at once | the piece in which a sum crosses one still needs its addends, and with 300 groups that is nearly every piece |
| keep the addends in the worker | the second round must wait for that very worker, while others idle |
| **keep them in memory that a user's workers share** | built |

A worker may be killed or paused at any point, so the shelf has no locks. A chunk is claimed by one compare-and-swap, gives way after ten
seconds, and is copied out and checked before use. Whatever goes wrong, the piece only scans again. Users do not share a shelf, since they do
not share workers.

## Figures

Processor time in ns a record, on three nodes, 8 threads and 24 million records; one run each, before the change in the next section.

| job | `kept_addend_bytes=0` | the default |
|---|--:|--:|
| spend_by_category | 11.0 | 6.8 |
| outliers | 8.5 | 7.2 |
| a sum by country | 16.9 | 15.7 |
| a sum of every record | 4.8 | 5.2 |

The first of the left-hand figures is probably high: the old code took 8.5 to 8.8. A sum of every record loses a little, since it writes and reads as many bytes as a scan
would. I had guessed 1.2 ns for each addend kept, and the copies alone take 1.7. Streaming stores and prefetching did not change that, and were removed.

Until second rounds went to the node of the first, the shelf gained much less: what was not taken stayed, and each job paid for new pages.

## Few groups

The sum by country was added to check that the gain was general, and showed a larger cost. A country's records come in runs, so each
addition waited for the last one's store, in both rounds: 7 ns a record. A group with 24 or more of a slice's 256 addends is now added in
masked vectors, as an ungrouped sum was. That took the job from 15.7 to 8.9.

## What is left

`outliers` still makes two passes and three rounds. In a cgroup of 2,200 MiB, nine workers' shelves took 400 to 600 MB that the page cache could have had.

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

## In detail, as of 0.6

### Sums

Ints, Decimals and timedeltas are totalled in any order. The driver checks that this was exact: a float
start must be whole and stay under 2^53, and a Decimal sum must fit the context's precision. Otherwise
the pass is run again with the addends in order.

Floats take two rounds. While a sum stays inside one power of two, adding x moves it by a whole number of
ulps that depends only on x and the sum's last bit.

1. Each piece reports its rough sums, which give a guess of where each piece's sums start.
2. Each piece folds from that guess, for both last bits. It reports the two distances and the lowest and
   highest point of each run, and lists only the addends near a power of two.

The head of each other cell adds up its pieces' rough sums, sends the driver one result for each run of keys, and keeps the rest
(`jobs/withheld.h`). The driver guesses where that run starts, and the head works out each piece's guess. What a head keeps is bounded in size and time. If it has forgotten or been replaced, the pass takes a round more.

The first round leaves each piece's addends on a *shelf*, memory that one user's workers on a node share (`runtime/shelf.h`), and the second
takes them from there. They take 8 to 10 bytes each, within `kept_addend_bytes` for each worker. The piece reads the table again if they did not fit, fail
their checksum or are on another node, and if it has over 65,536 groups, writes rows or reads a scratch table.

Neighbouring runs join as results merge. The driver walks them with the true sum and checks their bounds. If one fails, the pass is run again
with every addend listed. A sum with only a few addends for each group in a piece is listed. If the whole table has few addends, all are listed, and there is no second round.

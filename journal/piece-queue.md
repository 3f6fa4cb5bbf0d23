# Whose piece runs next

## The problem

With 40 jobs in flight the mean wait is fixed by throughput. The order of the queue decides only who
waits, and the targets ask for lookups at half the wait of scans, and for two passes to be no slower
than one.

## First version

A piece was due at its round's arrival plus eight times the round's work so far. That let short rounds
pass a round of several seconds, and passed its simulator test. In the real mix it was first come,
first served: a scan has 10 to 30 ms of work on a node, so it was due within 100 ms, and the queue was
300 ms deep. Every round waited the same, so a walk of three tiny rounds took twice as long as a scan.

## Options

- **Fair queueing between rounds** (reasoned about). Lookups pass, but each later round of a job
  starts at the back again.
- **Least service first** (reasoned about). Equal scans would all finish late together.
- **A lead for lookups, and seniority for a job's first rounds** (built). Both are capped at a second,
  so neither can starve a scan. Seniority stops after four rounds, or an iterative job would always
  be ahead.

## Figures

`./dev bench`, 10 million records, 5 nodes of 3 workers, 40 clients, one 20 s run each. The machine was
shared and overloaded, so compare within a column. Median waits in ms:

| job | before (65 jobs/s) | before, a busier run (25 jobs/s) | after (58 jobs/s) |
|---|---|---|---|
| reach (3 small rounds) | 631 | 1,671 | 123 |
| amount_histogram (1 round) | 333 | 946 | 596 |
| spend_by_category (2 rounds) | 644 | 1,761 | 704 |
| outliers (3 rounds) | 965 | 2,635 | 776 |

Single scans pay for it. The p99 of all interactive jobs did not improve (1,457 ms before, 1,729 after):
the job with the highest p99 was follow_the_money, whose time is spent in its driver and not in this queue.

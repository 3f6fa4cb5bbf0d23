# What a row of large state costs

**Problem.** `account_rank` took ten times DuckDB's time and a third of the mix's processor time. It makes nine passes: 21 rounds,
six of them over the whole table, and 16 gathers. Only one record in 80 passes its filter.

Figures are for 32 million narrow records, a floor of 450, and three nodes on 8 threads of a VM that was busy with other work. Wall
times swung by a factor of two with that work, so processor time decided.

## The steps

Each line is one run of 5 to 11 jobs, on top of the lines above it and of other changes made meanwhile.

| change | how it was found | rounds | ns a record |
|---|---|--:|--:|
| at the start | | 21 | 98 |
| join in stretches of equal keys, found by galloping | 54% of the profile compared each record with the side's row | 21 | 52 |
| gather sorted runs in place | all but three gathers had runs that were sorted and disjoint | 21 | 51 |
| a sieve; pieces give up early; no round to learn a comprehension's size | six scans for the same 400,000 records | 20 | 45 |
| forget passed keys; do not group a sum whose addends all become rows | see below | 20 | 30 to 34 |
| scatter when dealing; a comprehension's rows are its entries | | 17 | 26 |

Alternating with the first build three times, when the machine was busier:

| | wait, ms | processor time, ns a record |
|---|--:|--:|
| before | 750, 779, 779 | 132, 133, 139 |
| after | 229, 233, 266 | 29, 30, 32 |

That is 4.4 times less processor time and a third of the wait. The aim was five times. The profile is now flat: the sieve's one scan
is a fifth, the kernel over a quarter, and no function of ours has 3%.

Gathering in place gained nothing that one machine could show. It was kept for large clusters, where it makes one step of four and
sends no rows. So was asking each cell once for a step.

## Wrong guesses

- **The sieve seemed not to work**, because compiled code still took 12 ns a record, as four scans would. It was the sinks' hash
  probes: one load in each program had a quarter of all samples, about 130 ns for each new key. Such a miss costs as much as scanning
  40 records.
- **Huge pages** were the obvious cure. `MADV_HUGEPAGE` on every allocation of 512 KiB or more changed four jobs' processor time by
  -11% to +10%, in one run each; two runs of one build differed by as much. Dropped.
- **Smaller pieces**, so that their rows stay in the cache on the way to the node: `longest_piece_time` of 8 ms in place of 50 changed
  five jobs by -16% to +35%. Dropped.

## Designs that were only reasoned about

| option | why not |
|---|---|
| Each piece decides for itself whether to write rows | Every job with a dict would pay for choosing a route, and a merge would have to keep folded calls apart around each run |
| Remember across jobs which logs were large | On 1,000 nodes a driver's node has seldom seen the job before |
| Forecast any log's groups from their growth | The estimate is too noisy until a piece is near the limit anyway. It is done only at the leading key, and on a sieve |
| Cache filtered blocks in the workers | A later round gives the same keys to other workers and other replicas |
| Sort in the piece, and merge sorted slices | A sort and a merge cost about what two deals and a sort do |
| Group tuple keys by a 64-bit hash | Collisions need a check in every stage and lookup |

## Other jobs

Processor time in ns a record, in three alternating pairs on the same table. The third pair ran while the machine was overloaded.
Other changes made meanwhile are included.

| job | before | after |
|---|--:|--:|
| the last amount for each counterparty, on a quarter of the records | 224 to 269 | 138 to 159 |
| the same by a tuple of an int and a str | 681 to 748 | 288 to 347 |
| the same, keeping the whole record | 877 to 898 | 530 to 779 |
| `amount_percentiles` | 194 to 210 | 132 to 167 |
| `spread_lowest_label` | 288 to 303 | 121 to 138 |

A regrouped row of numbers still costs about 270 ns on one node and 550 on three, both by division of a whole job. It is
copied about 15 times between one stage's code and the next's, mostly out of the cache, and no copy has more than a few percent.
Rows written once into memory that the node shares are the next thing to try. Records have since got [typed columns](typed-parts.md).

## A loss on small tables

Giving up a fold early on any sieve made `account_rank` half as slow again on 4 million records (249 ms against 169): one dict was held
while the others stayed in the driver. It is now done only in a pass that joins a held collection, which gives 181 ms. That is still
more than the 120 ms of 10 million records on one node, where all three dicts are held, so `hold_above` is probably too high for jobs
that iterate.

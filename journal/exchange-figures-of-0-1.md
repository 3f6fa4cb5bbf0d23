# The exchange's figures in release 0.1

These stood in the docs until the exchange had been rebuilt [twice](one-deal-and-few-owners.md). They are the only ones at 100 million records. The machine was an AMD EPYC VM whose other threads were busy.

## Growth

`python3 bench/large_state.py --runs 2 --set workers=8 --set cpu_threads=8 --records N`, on one node that was started afresh for each job. The time is that of the second run.
Memory is how far all the node's processes grew in the first.

| job | 10 million records | 100 million | CPU time grows by | if both spill | memory, MiB | spilled at 100 million |
|---|--:|--:|--:|--:|--:|--:|
| `account_rank` | 0.18 s | 0.65 s | 6.4 | | 365 to 1,071 | |
| `neighbourhood` | 0.20 s | 3.0 s | 11.1 | | 755 to 2,457 | 8 MiB |
| `communities` | 0.46 s | 4.5 s | 12.3 | | 559 to 2,169 | |
| `spread_lowest_label` | 0.28 s | 2.1 s | 11.4 | | 430 to 1,557 | |
| `rings` | 0.07 s | 0.97 s | 9.8 | | 203 to 497 | |
| `triangles` | 0.51 s | 12.0 s | 16.9 | 12.8 | 875 to 6,424 | 1.1 GiB |
| `merchant_bursts` | 0.23 s | 1.2 s | 7.8 | | 602 to 2,139 | |
| `merchant_jumps` | 0.86 s | 16.0 s | 16.1 | 10.2 | 1,811 to 4,637 | 4.7 GiB |
| `shared_devices` | 0.12 s | 0.61 s | 8.1 | | 333 to 1,415 | |
| `amount_percentiles` | 0.27 s | 3.5 s | 13.9 | 10.5 | 869 to 3,059 | 1.0 GiB |
| `median_by_country` | 1.4 s | 15.3 s | 15.7 | 9.0 | 976 to 2,934 | 2.1 GiB |
| `distinct_counts` | 1.9 s | 33.7 s | 13.6 | 10.3 | 3,225 to 6,543 | 5.5 GiB |
| `reciprocal_pairs` | 0.98 s | 17.7 s | 13.2 | 9.0 | 1,841 to 4,354 | 4.4 GiB |
| `merchant_outliers` | 1.2 s | 11.2 s | 21.1 | 8.9 | 937 to 3,549 | 4.3 GiB |
| `account_summaries` | 0.15 s | 0.92 s | 6.0 | | 295 to 709 | |

**Seven jobs take 13 to 21 times the processor time for ten times the records.** They are the ones that fit in memory on the smaller table
and spill on the larger. "If both spill" compares with the smaller table at `--set job_memory_bytes=410M`, a tenth of the 4 GiB that the table had.
`merchant_outliers` also changes its way: the driver takes the float sums of 20,000 merchants, but for 200,000 each addend is regrouped.

The three-hop walk `follow_the_money` takes 8 ms on the smaller table and 7 ms on the larger (medians of 40).

Once idle workers counted against the limit, `triangles` grew the processes by 4.0 GiB and `distinct_counts` by 5.1.

## A small limit, and a lost node

`bench/spilling.py`: 16 nodes of one worker in four cells, `job_memory_bytes` at 40 MiB, and 10 million records. Any node was killed if none had spilled in time, so the three jobs that spill nothing may have lost theirs outside an exchange.

| job | state / limit | time | with a node killed | spilled, MiB |
|---|--:|--:|--:|--:|
| `follow_the_money` | 18 | 0.6 s | 0.2 s | 0 |
| `account_rank` | 19 | 4.0 s | 6.4 s | 537 |
| `neighbourhood` | 25 | 2.7 s | 6.6 s | 592 |
| `shortest_path` | 18 | 0.0 s | 0.2 s | 0 |
| `strongest_route` | 29 | 0.3 s | 0.1 s | 0 |
| `communities` | 32 | 30.1 s | 39.7 s | 1,651 |
| `spread_lowest_label` | 9 | 9.1 s | 15.0 s | 1,334 |
| `rings` | 5 | 15.8 s | 23.2 s | 519 |
| `triangles` | 50 | 26.3 s | 39.7 s | 1,953 |
| `merchant_jumps` | 50 | 6.1 s | 8.3 s | 1,988 |
| `shared_devices` | 39 | 2.9 s | 5.7 s | 264 |
| `median_by_country` | 12 | 2.3 s | 5.5 s | 517 |
| `distinct_counts` | 48 | 12.1 s | 13.9 s | 1,051 |
| `reciprocal_pairs` | 36 | 11.1 s | 9.3 s | 1,193 |
| `merchant_outliers` | 6 | 3.6 s | 5.9 s | 678 |

Every pass was parallel, except that of `rings`, which is partly so. `rings` and `triangles` finish only on their third start, with
[page files](../docs/internals/exchange.md#page-files). The machine had memory to spare, so the kernel kept those in its cache: up to 668 MiB for one worker.
Their speed when it cannot has not been measured.

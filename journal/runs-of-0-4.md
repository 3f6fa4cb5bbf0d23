# Single runs on the way to 0.4

## The history checker

`478b51af` (0.4) had **no violation** in two runs of 200 s, with 17 kinds of fault: kills, stops, pauses, cuts, reboots, a slow relay, and old, empty and corrupt disks. The nodes were processes in network namespaces, on eight cores of one machine.

```sh
python3 -m history local /tmp/run --nodes 21 --set cell_size=3 --seed 230221 --seconds 200 --processes 2 --pause 0.15 \
    --set hold_above=50 --set workers=1 --set python_environments=/usr --records 3000 --settled-records 3000 \
    --save-share 0.05 --package-share 0.05 --stewards 1 --keepers 1 --backfillers 1 --curator 1 --explorers 1 --users 3 --faults ...
```

| | 5 nodes | 21 nodes in cells of 3 |
|---|--:|--:|
| faults | 28 | 26 |
| acknowledged batches | 1,298 | 1,470 |
| batches of unknown outcome: applied whole / never | 11 / 2 | 8 / 1 |
| exact gets, scans, counts and heads | 1,774 | 2,057 |
| exact jobs | 349 | 417 |
| ambiguous or undecided reads | 0 | 0 |
| updates / deletes by prefix / tags | 165 / 47 / 32 | 211 / 79 / 56 |
| tables backed up and restored | 12 | 24 |
| longest time without an acknowledgement | 4 s | 5 s |

No purge returned in these runs: each was refused or timed out. [A second checker](last-check-of-0-4.md) covered purges, streams, long jobs and large parameters on the same build, with no violation.
Real power cuts were last tested [before release 0.2](history-checker.md), on 32 machines.

## Storage

`build/bin/storage_bench 2000000` loads one replica and streams the benchmark's traffic into it. These
are from one run on one thread of a shared 32-thread AMD EPYC VM with a load average of 160, so expect repeats to
differ by 1.5x. A record has 630 bytes, takes 125 on disk, and takes 1.1 µs to encode.

| written since the load | 2 columns | 5 columns | 5 columns, new worker | `raw` | one account |
|---|--:|--:|--:|--:|--:|
| none | 1.3 ns | 2.3 ns | 3.0 ns | 122 ns | 3 µs |
| 1% | 1.6 | 3.0 | 3.8 | 163 | 5 |
| 5% | 1.9 | 4.5 | 5.5 | 184 | 6 |
| 10% | 1.9 | 3.3 | 5.7 | 168 | 6 |

Scan times are for each record, checksums included. Within the compaction budget, about 17 bytes are written for each byte flushed.

With 300 users, 250 records a second for each one-core node cost the mix **15% of its jobs at first, and 26% over nine minutes**, in which the table grows by a tenth. The target is a tenth.
That is one run of `bench/write_toll.py --nodes 3 --seconds 30 --spells 18` on the same busy machine. The [journal](deltas.md) says where it goes.

## Backups

`taskset -c 0-3 python3 bench/backups.py --rounds 4` has 3.75 million records of 630 bytes on three one-core nodes, and a folder. One run, on a shared AMD EPYC VM with a load average of over 100:

| | time | processor time | added |
|---|--:|--:|--:|
| the first backup | 4.2 s | 10.5 s | 471 MB |
| the next, after 0.94% more records | 5.6 s | 3.8 s | 5.1 MB |
| restore | 4.5 s | 12.7 s | |

With 40 jobs in flight, their p99 was 834, 803, 718 and 655 ms, and beside a backup 805, 636, 845 and 685 ms.

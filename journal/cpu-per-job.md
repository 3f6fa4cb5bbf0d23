# Processor time for each job

**Problem.** Six jobs must each cost at most a fifth of CPython's processor time, counting every
process of the cluster. Five do. `most_declined_merchants` does not: CPython takes only 26 to 33 ns
a record, so the whole cluster has about 58 ms for 10 million records, and it uses about 120.

## Figures

`./dev bench --alone --seed 1`: 5 nodes on one otherwise idle 32-thread AMD EPYC VM, 10 million
records, ingest on. Three runs of each commit, in turn; the ranges are of those runs.

| job | ns a record, e74b492 | 61d758a | times faster, e74b492 | 61d758a |
|---|--:|--:|--:|--:|
| amount_histogram | 14.5-16.7 | 12.3-13.5 | 10.8-12.9 | 11.9-13.5 |
| most_declined_merchants | 12.9-18.3 | 11.2-12.5 | 1.6-2.1 | **2.2-2.9** |
| riskiest | 25.0-25.7 | 19.7-22.0 | 15.7-17.1 | 18.0-21.6 |
| velocity | 24.7-27.1 | 23.2-24.3 | 7.9-8.3 | 7.7-9.1 |
| unusual_amounts | 13.1-15.1 | 12.5-14.0 | 11.2-19.5 | 11.3-14.6 |
| reach | 4.0-6.2 | 3.7-4.6 | 14.2-20.8 | 20.4-21.8 |

The mix, for 8 s, went from 57, 86 and 95 jobs a second to 94, 103 and 110. The host took processor
time from the first two of the old runs, so the fair comparison is the last pair: 95 to 110, and 12.9
to 11.2 ns for `most_declined_merchants`. An earlier six runs of old code gave that job 11.8 to 20.1 ns.
`bench/hot_range.py` gave 5.3 and 6.0 times before, and 5.1 after (one run, 67 ms against 338).

I had guessed that a quiet machine would close much of the gap. It was no better than the busy one.

## What was tried

Milliseconds of processor time for one `most_declined_merchants`, on a machine with a load average of
55 to 80, so differences under 10% mean little. Changes went in together, and were not timed singly.

| state | node | driver | workers | all | pieces |
|---|--:|--:|--:|--:|--:|
| at the start | 42-47 | 29-31 | 62-69 | 136-146 | 45 |
| mimalloc; the warmest worker; sqrt(work / overhead) pieces | 46-71 | 22-25 | 43-52 | 117-136 | 22 |
| also: freed memory kept 2 s; planning without listing blocks; unboxed Counter replay and int merges; huge pages | 37-43 | 22-25 | 41-42 | 102-106 | 21 |
| kept: no huge pages; pieces sized by repeated groups | 36-37 | 23-26 | 45-48 | 106-110 | 22-33 |

- **mimalloc with its defaults** gave memory back after 25 ms, which took the nodes from no page
  faults to over 1,000 a job. With a delay of 2 s they have 5 to 35.
- **Huge pages for a new driver's heap** lost. They saved about 250 of 1,950 faults, and clearing them
  took 1.8% of all time.
- **sqrt(work / overhead) pieces** lost, and so did sizing pieces by the size of their results. Both
  failed the scheduling test of three rounds behind many scans (437 ms against a limit of 436). A result
  that grows with the records is no cheaper in fewer pieces, so the holder now measures how much its
  merges shrink, which is the part that pieces repeat.
- Not tried: `-O3`, ThinLTO, and fewer copies of float addends.

## What is left

Shares of all time, from profiles of the middle rows:

| share | what | idea, only reasoned about |
|--:|---|---|
| 20% | the nodes' kernel time: wake-ups, sockets, and syncs for ingest | fewer messages for each batch |
| 20% | drivers: fork, 1,900 page faults, rehearsal, replay of the groups | keep `most_common(k)` out of the replay |
| 10% | checksums, which also bring the columns in from memory | none; the bytes must be read |
| 9% | finding each stripe's runs over several layers | cache a whole stack's splice in one place |
| 6% | encoding a few new records as a segment, for each range that a job finds written | a lighter form for the newest rows |

No one of these is enough: the job has to halve. In the idle second after this job, the `background`
column read 1.2 to 7.9 ns, against about 1 after the others. Something periodic, perhaps a flush,
falls near it, and may be charged to it in some runs. That was not looked into.

## Pieces, ranges and float sums, on 24 million records

3 nodes of 4 workers on 12 threads, medians of 15 runs, one after another and not alternated, on a machine whose other
threads were busy. Milliseconds:

| after | histogram | spend_by_category | most_declined | outliers | reach |
|---|--:|--:|--:|--:|--:|
| the baseline | 39 | 70 | 67 | 62 | 24 |
| [reusing drivers](reusing-drivers.md), and the new piece count | 37 | 62 | 44 | 51 | 23 |
| streaming addends | | 55 | | 48 | |
| ranges of 256 MiB, and planning from samples | 34 | 43 | 34 | 36 | 17 |

- **Repairs spoiled the pace.** A repair is planned at its link's whole cost and stops after a few records, so every
  program with a carry seemed very fast, and got one piece for each worker however long it ran. Such jobs used 4.6 to
  5.2 of 8 cores. Only first rounds are timed now.
- **The rule on repeated groups** gave `most_declined_merchants` one piece a node on an idle cluster. It was right for
  processor time and wrong for the wait. An idle node now takes about sqrt(work / merge) workers, which had lost before
  only because it was applied to busy nodes as well.
- **Addends** were listed for a whole piece, in vectors that doubled, and then copied: memmove and memset were 16% of
  the workers' time. They are now taken after each batch. An ungrouped sum moves 256 addends at a time, in vectors,
  when none of them ties and no order of them could leave the power of two.
- **One scan for a float sum** was only reasoned about. Guesses from a sample would have to list the addends near each
  power of two, about three times the guess's error as a share of all. Keeping the addends in the worker needs the second
  round to find the same worker, and for `outliers` would write about as many bytes as a scan reads.
- **Ranges** averaged 53,000 records, so each node opened, planned and described 150 of them for each job: 8 ms.

## Reusing results

A cache of whole ranges would have forced one piece a range on every pass. A holder instead keeps pieces as they were
cut, and plans around those that still hold. With the same parameters again and no writes, in three alternating runs on
the 24 million records, the histogram went from 22-26 ms to 7-8, `riskiest` from 32-38 to 11-13, `velocity` from 33-40
to 11-17, and `spend_by_category` from 41-55 to 33-37. The last gained nothing at first, because its second round
replaced the first's results. Why it still gains little was not looked into; its second round may go to other holders.
The benchmark's overwrites reach every range within a second, so there the cache would only cost, and it is off by default.

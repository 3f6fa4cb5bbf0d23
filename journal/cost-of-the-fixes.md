# What the fixes since release 0.2 cost the job mix

Each bug's file has the cost of its own fix. This is their sum, on the fixed mix with ingest: 4 million records, 5 nodes, 40 clients, 12 seconds, on 32 cores
of an AMD EPYC that ran nothing else. The two builds ran in turn, three times each.

| build | jobs a second, median | range |
|---|--:|--:|
| 4de5d71, release 0.2 | 482.0 | 479.4 to 485.7 |
| 3ae30cc | 469.5 | 461.2 to 472.6 |

That is 2.6% less. The 11 answers that the run checks were exact, and each of those jobs stayed parallel and native. All 177 jobs of the workload and the wide
set keep their answers, and none stopped being parallel.

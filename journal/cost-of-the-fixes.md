# What the fixes since release 0.2 cost the job mix

Each bug's file has the cost of its own fix. This is their sum, on the fixed mix with ingest: 4 million records, 5 nodes, 40 clients, 12 seconds, on 32 cores
of an AMD EPYC that ran nothing else. The two builds ran in turn, three times each.

| build | jobs a second, median | range |
|---|--:|--:|
| 4de5d71, release 0.2 | 471.0 | 464.9 to 489.0 |
| 0b90f81 | 436.6 | 433.2 to 440.0 |

That is 7% less. The 11 answers that the run checks were exact, and each of those jobs stayed parallel and native.

At 9e68317 it was 6% less (432.8 against 461.5). At f730e33 and d8a85d9 it was 5% less (437.6 against 460.9, and 460.6 against 485.1), and at 3ae30cc 2.6% less (469.5 against 482.0). At 3ae30cc all 177 jobs of the workload and the wide
set kept their answers, and none had stopped being parallel.

## Answers and modes

Each of the 11 jobs of the fixed mix and the 166 of the wide set ran once on each build, with the same parameters: 300,000 records, one node, four cores of a busy machine.

| build | answered | every pass parallel | every pass native |
|---|--:|--:|--:|
| 4de5d71, release 0.2 | 177 | 174 | 176 |
| f4ab122 | 177 | 174 | 176 |

Each job had the same answer, modes and engines on both. The answers were compared with each other, and not with CPython's. On both, `shoppers_also_visit` is sequential and
not native, and `suspicious_rings` and `labelling_sample` are partly parallel. None of the 600 jobs of `tests/unseen` changed its modes or engines between 345e493 and f4ab122.

## Loops that stopped being parallel for a while

An independent tester (a model) found four kinds that release 0.2 ran rightly and in parallel, and that a fix turned away without need. Each fix was then narrowed. The times are of
single runs on a million records, with three or four shared cores.

| job | 0.2 | 321d992 | now | how |
|---|--:|--:|--:|---|
| a class with a special method that has a default, such as `__repr__(self, indent=0)` | 0.023 s | 0.24 s | 0.047 s | pieces' method takes the required parameters, and fills in the rest |
| `Country(t.country)` for an enum with `_missing_` | 0.025 s | 1.2 s | 0.025 s | only a value that no member has leaves its record to the driver |
| `plain_dict \| a_defaultdict` | 0.036 s | 0.56 s | 0.023 s | the inference allows for the right operand's class |
| `a_frozenset & d.keys()` | 0.27 s | 0.46 s | 0.17 s | it allows for a set |

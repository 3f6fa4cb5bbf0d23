# Sums of which only the top is wanted

**Problem.** `most_declined_merchants` took 77 ms on 64 million records, twice DuckDB's time, and kept five of 16 threads busy. On
separate machines each node sent 450 kB for it.

I had expected slow merges and a slow replay. The receipt showed four rounds. The Counter has more than `hold_above` groups, so
the first scan was thrown away, a second wrote rows, an exchange added them up, and a pass over the held result found the
top 20.

| option | |
|---|---|
| Narrow encodings and parallel merges | only reasoned about. A third of the bytes, but still about a million groups to merge and replay at 1,000 nodes |
| Fill the Counter in bulk | only reasoned about. About 60 ns a group, and as much again for CPython's own `most_common`: 12 ms here |
| A stand-in over compact groups in the driver | only reasoned about. It needs no look at later code, but the pieces cannot know k, so all groups still travel |
| Three exact phases, with a threshold sent back to the pieces | only reasoned about. It always scans twice, or keeps state in the workers |
| **Each stretch keeps its large groups and a bound on the rest; the driver checks** | one round |

Three nodes on 8 threads, medians of 15 runs, one run of each on a machine whose other threads were busy:

| | wait, ms | rounds | nodes' processor time, ms | workers' |
|---|--:|--:|--:|--:|
| `most_declined_merchants`, before | 78 | 4 | 76 | 310 |
| after | 31 | 1 | 14 | 160 |
| `velocity`, before | 98 | 2.5 | 35 | 599 |
| after | 85 | 2 | 22 | 513 |

**When a guess is made.** A wrong one costs a second scan, so a stretch guesses only where it is likely to be right.

- The bound is (k-th total - 12) / 6. A leader that should count 18 in a piece falls to 1 three times in ten million.
  An eighth of the k-th from 16 up, my first choice, would have failed about one round in twenty at 1,000 pieces.
- Groups can be large in one piece alone, as an account's regular payees are. Those make their first calls anywhere in the piece,
  while groups that are large everywhere make them early. So half of the top must be in the first eighth of the groups.
- Flat counts are never cut, since the bound would keep over half of them. They still skip the exchange and the replay.

Counts by the leading key need no guess.

**Left.** Float sums would need a first round of rough totals, and a second for the candidates alone. `len(counts)` and `total()`
beside `most_common` need every group; they are in about a third of such jobs in the unseen batches.

## Flat counts of very many keys

Once helpers got leaders too, `top(counts, 10)` of 736,000 devices took [13 times as long in the driver](what-the-driver-does-with-large-collections.md#one-proof-of-what-later-code-sees). No guess is made for flat counts, so all groups were merged until they passed the limit, and the round was then void.
Now a piece forecasts its groups, as for any log, against a quarter of that limit. If they are too many, and its totals so far would allow no guess, it gives the round up.

| option | |
|---|---|
| ask the pilot | only reasoned about. It flies only from 16 million records up |
| take the piece's calls to look at them | only reasoned about. That restarts the piece, also where leaders work |
| judge by the forecast alone | a few heavy keys among many single ones grow just as fast, and are what leaders are for |
| **look at the totals in place** | one more question to the engine, asked at most once for each doubling |

Waits in ms on three nodes and 8 quiet cores, three runs each, by a script and not alternated. "Regrouped" is the same job with `len(counts)`, which gets no leaders. The first run of the first row, which also warmed the cluster, is left out.

| key | records | before | after | regrouped |
|---|--:|--:|--:|--:|
| 736,000 devices, which cluster by the table's key | 4.5 million | 460, 500 | **500, 530** | 110 to 130 |
| 736,000, evenly | 4.5 million | 320 to 430 | 150 to 170 | 130 to 160 |
| 400,000, evenly | 4.5 million | 510 to 570 | 130 to 170 | 130 to 170 |
| 100,000, evenly | 4.5 million | 110 to 150 | 120 to 150 | 110 to 130 |
| devices | 20 million | 690 to 730 | 350 to 410 | 320 to 370 |
| skewed merchants | 20 million | 160 to 320 | 170 to 210 | 250 to 310 |

**The first row, which is the case that was reported, did not move.** I guessed first that its totals did not look flat, and then that the limit was too high, but a stricter test and an eighth of the limit left it as it was.
Its pieces may end before the forecast has had its two looks; I did not confirm that. It stays a known issue.

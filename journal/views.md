# Views: not building the adjacency dict

`follow_the_money` built a dict for every account and then read a few hundred entries. It was the slowest interactive job.

All figures are from three nodes of 4 workers on 12 threads of a shared 32-thread VM, with six columns of the generated
table. Others were building on the remaining threads. Each is the median of 60 jobs with fresh parameters, except the built
dict's, which is of 5.

| depth | records | built | view, two runs |
|---|--:|--:|--:|
| 3 | 5 million | 135 ms | 7.7, 7.1 ms |
| 3 | 50 million | 3,041 ms | 10.4, 8.6 ms |
| 4 | 5 million | 134 ms | 12.8, 11.0 ms |
| 4 | 50 million | 2,283 ms | 19.7, 18.1 ms |

A fetch is the loop's ordinary plan with narrowed keys, so views needed no new code in the cluster. Running the loop in the
driver on fetched pages would save a round's fixed cost, but a depth of 4 reads up to 150,000 records (reasoned, not tried).
What still grows with the table is the work for each range that a sparse round touches. In a profile the largest single part
was the checksum of each block on its first use by a worker.

## Proving that the loop cannot raise

The inference's `may_raise` was not enough: it fails on every `d[k].append`. A small forward analysis of which keys are
surely present does the rest. Checking by a scan, for loops that cannot be proved, would make the time grow with the table
again, so it was left out (reasoned).

Hand-written jobs found three things that the inference had always taken to be safe: an int that doubles until it no longer
fits a float, a signalling Decimal NaN, and `append` with a keyword.

The first generator found nothing, and also missed three of five bugs planted in the proof. The first guess was that it
looked up accounts whose own records raised, so that the view was given up in time; looking up an absent key changed
nothing. The real cause was length: in a long loop some other step nearly always spoils the proof. With half its loops cut
to four steps on one entry, it finds two of those three, each once in 1,500 jobs.

## Guessing the next keys

A recursive walk of depth 4 visits about 300 accounts of 250,000, and has no queue to read.

| guesses | rounds | accounts read | time |
|---|--:|--:|--:|
| the functions' containers; then the keys in all the latest values, more each round | 120 to 223 | 90,000 to 192,000 | 1.5 to 3.4 s |
| the same but for the seen set; then only values that arrived with the one naming the missed key | 4 to 8 | 260 to 440 | 18 to 39 ms |

The first looked right on a test table whose communities have 40 accounts, where nothing can run away. On real data it
fetched the leaves, then their neighbours, and so on. The second never passes the level of a key that was really missed.
Dijkstra's search for the nearest 500 accounts reads 780 to 2,500, since its heap holds accounts that it never pops.

## When a view is not enough

At first it was built in place, in the driver. That fails for state larger than one node, so the job now starts again
without that view. It costs little, because a view has done little.

| a walk of all 250,000 accounts | one run each |
|---|--:|
| dict built at once | 2.2 to 3.4 s |
| breadth first, as a view throughout | 4.1 to 5.9 s |
| breadth first, charging each key its real cost, and so giving up | 8.3 s |
| depth first, with the first guesses and a round for every 16,000 records | 40 s |
| depth first, giving up after a round for every 32,000 records | 10 to 13 s |

Keys are nearly free in the account, since fetching every one costs under twice the build. Only rounds can run away.

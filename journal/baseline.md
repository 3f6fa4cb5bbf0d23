# The baseline

Later versions are measured against commit `611f60178fce1f27ba812cd99746d71090494d6d`.

It is the first commit with the whole path: a replicated cluster, all 11 benchmark jobs exact, parallel and
native, and `./dev bench`. It is not untuned. Piece sizes, the allocator and the scan had already had one pass
([processor time](cpu-per-job.md)), because one of its own targets asked for that.

Its one known miss is `most_declined_merchants`, at 2.2 to 3.2 times CPython per core against a target of 5.
Two more conditions were tried after that entry, one run each on a busy machine, and neither reaches it:

| condition | ns a record | times faster |
|---|--:|--:|
| no ingest | 7.8 | 3.5 |
| no ingest, and one worker a node | 7.2 | 4.2 |
| ingest, and one worker a node | 10.0 | 3.1 |

So ingest is about 3 ns of the cost, and the number of pieces little. What is left is spread thinly. A job that
reads almost nothing (`reach`) costs 25 to 29 ms of processor time, which is half of the whole allowance.

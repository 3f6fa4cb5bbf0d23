# Bursts of large reads, writes and results passed the memory budget

**Found by** the project's own documents (large `get`s), and the developers (models), while fixing those.

**How it showed.** On nodes of 1,024 MiB, 32 requests at once for a record of 60 MiB took a node to 1,939 MiB, and 32 writes of it to 1,775.

**Cause.** A read reserved a guess and was charged its true size afterwards. Holders reserved nothing. A write reserved only its body, and credit let any
amount be on its way to one holder.

**Fix.** A read says how much room it has, and gets the page or its size. Holders have a share of their own. A write reserves four copies, and what is
undelivered is bounded by memory. [The memory budget](../memory-budget.md#large-records-and-results) has the options that lost, and the figures.

**Tests.** The tests of bursts in `tests/system/test_node_memory.py`.

**Cost.** Those bursts take up to two or three times as long. A batch of over a fifteenth of `node_memory_bytes` is refused, which limits only nodes of under 2 GiB.

## Three more

Each had an expected failure in that file, which now passes. The nodes have 512 MiB. Figures are from four cores of a busy machine.

**32 writes of 14 MiB** took a node to 525 MiB in one CI run of four. A build that noted where each block of over 1 MiB was allocated showed the cause: flushes, compactions and the
sealing of a replica for a copy reserved nothing, and ran side by side. Each holds about three times its input, and together they had over half of the peak. They now share a quarter
of the budget, and a merge frees its inputs before it joins its output. The peak of any node went from 404 to 451 MiB (two runs) to 339 to 404 (13 runs). With batches of the largest size it is 361 to 457.
The burst takes 9 to 11 s, against 8 to 10. Nodes of several GiB seldom fill that quarter.

**64 reads of a record of 15 MiB that was still in the write buffer** took 0.9 to 1.6 GiB. Each read encoded a copy of its own, before it asked for a page's memory. A read that would copy over 1 MiB
now shares the layers that jobs use: 225 MiB, and 11 s against 20. Its columns are then kept encoded for up to a minute, as a job's are. Reserving for each copy was rejected: a read of many ranges
would hold some while it waited for more.

**Six exceptions of 20 MiB of control characters** took a node of 1 GiB to 1.9. Each reached the node unannounced, and its JSON, of 240 MiB, was built in one string that doubled as it grew. A driver now
announces a long outcome, and waits its turn as a large result does. Texts are escaped in pieces, a `repr` result's too, and the traceback shares the message's. The peak is 409 MiB, and 444 at the largest message that such a node takes.

## Writes that are read back at once

The same 32 writes, each followed by three reads of its record, took nodes to 433 to 596 MiB (three runs): the write buffer was encoded for the readers beside its flush. Making a large encoding wait
for the merges' quarter gave 358 to 496 MiB. But readers kept those layers long after the flush, each its own generation, and nobody counted them.

They now count until their last reader has gone. Past 1/24 of the budget, a reader has the writes flushed and reads the file, unless the disk fails or hangs. At first it gave up on any flush after 5 s, and on a busy machine a node then reached 550 MiB. With three nodes on four cores:

| budget | each of 32 clients writes | before | after |
|--:|---|--:|--:|
| 512 | 14 MiB | 412, in 17.6 s | 405, in 15.7 s |
| 512 | three records of 11 MiB | 468, in 25 s | 425, in 21 s |
| 256 | 7 MiB | 245, in 19.5 s | 185, in 15.8 s |
| 256 | 15 MiB | 338 | 273 |

The last passed the budget with no reads too, at 269: a node needs about twelve copies of a record beside nearly half of such a small budget. Charging an oversize merge to the requests' share changed nothing.
So the largest batch now falls from 33 MiB at a budget of 512 to 7 at 256. Tests: `ReplicaTest.ReadersThatStayHoldOnlyTheirShareOfMemory`, and the bursts that are read back in `test_node_memory.py`.

With a job in place of the reads, nodes of 256 MiB use 208 to 224, or 277 if the pages that their processes share count once for each.

**Cost.** A small node whose jobs hold their share flushes more often.

# Bursts of large reads, writes and results passed the memory budget

**Found by** the project's own documents (large `get`s), and the developers (models), while fixing those.

**How it showed.** On nodes of 1,024 MiB, 32 requests at once for a record of 60 MiB took a node to 1,939 MiB, and 32 writes of it to 1,775.

**Cause.** A read reserved a guess and was charged its true size afterwards. Holders reserved nothing. A write reserved only its body, and credit let any
amount be on its way to one holder.

**Fix.** A read says how much room it has, and gets the page or its size. Holders have a share of their own. A write reserves four copies, and what is
undelivered is bounded by memory. [The memory budget](memory-budget.md#large-records-and-results) has the options that lost, and the figures.

**Tests.** The tests of bursts in `tests/system/test_node_memory.py`.

**Cost.** Those bursts take up to two or three times as long. A batch of over a fifteenth of `node_memory_bytes` is refused, which limits only nodes of under 2 GiB.

**Still open.** Where the record has just been written, and not loaded, 64 reads at once take a node of 512 MiB to 1.6 GiB. That has an expected failure.
And 32 writes of 14 MiB at once took such a node to 525 MiB in one CI run of four. The cause is not traced. That case keeps its workload and its limit, as an
expected failure that depends on a race.

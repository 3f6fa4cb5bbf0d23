# Three copies in one rack

Found by independent testers (models). This is also promise-8.

**How it showed.** With over 32 nodes, the last cell could have nodes of one rack only. Writes sent there were acknowledged by that rack
alone, ranges were placed wholly in it, and a repair put two copies in one zone. `status` showed nothing. A rack that was added to full cells got no
data, and the only node of a zone in its cell held all of that cell's ranges.

**Cause.** Failure domains were only a preference within a cell, and the cell came first. A node's cell is fixed when it joins, so no rule for
joining can give every cell three domains.

**Fix.**
- Ranges are placed in pools (`cluster/pools.h`): a cell that cannot use most of its nodes across three domains is pooled with another. Pools share a table by what they can hold, not by their nodes.
- Too few domains is a repair, and `status` counts it. That also mends what the last release placed.
- A write takes holders from other cells, and needs two domains to have synced. The keeper moves chunks and parts to a third.
- Ranges now span cells in ordinary use, so a job no longer needs the first holder's cell to be alive.

The refusal of writes that outrun delivery named no cell. The leader now passes the slowest on with its word on health.

The same mistake was in four more places. The steps of a move were each judged against the holders before the first, so one could put two copies
in a domain. A move that turned into a repair ignored domains. And the log could keep the only node of the third domain to itself.
Where two of three domains had one node each, the other had three of the log's five voters; such a log now has three, and so survives one lost node where it survived two.

`CreateTable` and `PresplitTable` place ranges as they are applied, so stored ones must replay as they first ran. They do while every node in the layout has protocol 2 or less.

**Tests.** `tests/balance/domains_test.cpp`, `tests/ingest/copies_test.cpp`, `tests/ingest/back_pressure_test.cpp` and `tests/system/test_copies.py`. The simulator now also joins nodes rack by rack, and checks domains at the end.

**Cost.** In a cluster of two domains, a write waits for the slower one, and when one of them dies writes wait about 3 s, until its nodes are suspects.
A range in a pool of several cells passes through the relays of each. A cluster of the last release copies its misplaced ranges once.

**Not taken.** Moving nodes between cells would keep every range in one cell, but changes relays and heads under running jobs.

# hang-670: Small nodes refused loads and tables that they can hold

Found by an independent tester (a model). On a node of 256 MiB, a user's load of 170,000 unsorted long keys was refused, and so was her 2,247th table of 101 columns. 0.4 took the load, and 5,000 such tables in 148 MiB.

**Cause.** [hang-550](hang-550-empty-wide-tables.md) and [hang-551](hang-551-open-loads-swelled-the-log.md) gave a user half of the room, and pages only half of the memory. A column was counted at twice what it takes.
The other way round, a part with short keys was counted at 1.1 KB, and takes 2.7 on a node that also holds it.

**Fix.** The figures were measured again. Pages get what the layout leaves of three quarters of the memory, but at least a quarter, and new columns count the staged pages in turn. A user gets three quarters of what is free.

| on 256 MiB | now fits | peak, MiB | 0.4 |
|---|--:|--:|---|
| a user's tables of 101 columns | 5,000, her quota | 151 | 148 |
| an administrator's parts, with keys of 8 bytes | 78,000 | 255 | 232 before the commit of 80,000 |
| the same, with keys of 1,000 bytes | 13,000 | 248 | 288 at 16,000 |

**Cost.** A user is still refused in the last quarter, which 0.4 let her take. A node that holds all parts takes fewer with short keys than before this fix.
The load of 170,000 took 7.5, 10.7 and 10.0 s on 0.4, and 12.8, 8.1 and 9.0 s now, in turns on a busy machine. It can [pass the memory for a moment](hang-676-large-pages-beside-staged-parts.md).

**Tests.** `test_a_small_node_takes_the_ordinary_tables_that_fit_it`, and the loads of `test_room_for_loads.py`.

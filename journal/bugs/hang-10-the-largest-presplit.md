## The turns that were still long

The loop's samples were grouped by turn. With 200,000 ranges on each of three nodes, 560 turns in 20 s took over 25 ms.

| longest | cause | fix |
|--:|---|---|
| 257 ms | the manifest was described, encoded and freed in one turn, with a schema for each replica | it is described in slices and encoded on another thread. Replicas share their table's schema, in memory and in the file |
| 211 ms | each heartbeat looked at every range | in slices. Ranges that replace others meanwhile have higher ids, so none is missed |
| 80 ms | every delivery moved each replica's epoch on | replicas that it does not write to share one epoch |
| 140 ms | the log and each view applied the presplit in one turn | a few cuts spread the table, and ordinary splits make the rest, 8,192 at a time |
| | each change to a table looked at every replica, once for each table that had ever gained a column | once for each new column |
| 147 ms | `status` counted the ranges that are short of copies | in slices |

Now 7 turns pass 25 ms, and none 50. The other table's slowest write took 0.2 s and its slowest job 0.3 s, against 2.0 and 1.6. It got through three times as many.

Nothing bounded the sum of presplits, and each range takes up to 3.5 KiB on a node. One that is given a size now makes no more ranges than fit 70% of `node_memory_bytes`, and one that asks for more by
number is refused. Each node counts only the presplits that it has under way itself.

The tests are in `tests/system/test_many_ranges.py`. They allow turns of 0.1 s, since one node's usual 17 ms once became 39 on a busy machine.
`tests/ingest/replica_host_test.cpp` checks the shared epoch without a clock: idle replicas keep step, and none passes what it was given.

**Cost.** A presplit of over 8,192 cuts is no longer one change: if it fails, the table may have only some of them. Repeating it mends that. A node of 256 MiB takes 52,000 ranges.

**Two ways past the bound.** An independent tester (a model) took nodes of 256 MiB to 444 with the call that `restore` cuts tables by, which was not counted, and to 347 with keys of 408 bytes.
Both calls now go through `range_room.h`, which counts 16 copies of what a key has beyond 16 bytes. Cuts that are only suggested are thinned evenly to fit, so no restore is refused.
Tests: `test_long_keys_leave_room_for_fewer_ranges` and `test_a_restore_makes_no_more_cuts_than_fit_the_memory`.

**A layout that could not be sent.** The same tester made 35,000 ranges with keys of 4,008 bytes on a node of 6 GiB. After a restart it never joined, since a node gets the whole layout in one message of at most 256 MiB.
Presplits now stop at half of that. Test: `test_presplits_stop_before_the_layout_outgrows_a_message`. Sending the layout in parts would remove the cause, and was not tried. Ordinary splits are not counted against the bound,
and neither are presplits that are under way on other nodes.

**Left.** Dropping a table of 100,000 ranges takes turns of 0.1 to 0.2 s, and so does planning a job on it. Both are one pass over ordered maps, which would have to be shared with another thread.

A later profile, with stacks, of one job and a drop on a very busy machine shows more places than those two. It is one run, with a sample every 2 ms, and its longest turn took 113 ms.

| stretch | ms |
|---|--:|
| `CellCatalog::get`, of which 30 ms build the tree | 78 |
| `CellCatalog::follow_layout`, and the rest of `prepare` | 36 and 24 |
| `open_replicas`, `note_read` for each piece, and `Spans::of` | 20, 16 and 14 |
| the drop in the log's state, and again in the view | 28 and 18 |

`prepare` means to give the catalog a turn of its own, but a starting driver asks for `rough_size`, which builds it at once. Mending that would only move the 78 ms.
The catalog would have to be built on another thread, so every caller of `get` would have to wait for it, and cope with a layout that has changed meanwhile. That was not tried.
[Presplits that run at once](hang-10-presplits-at-once.md) now share their limit.

**The catalog on another thread.** From 20,000 ranges on, `rough_size` adds up the ranges' costs without a catalog, and `prepare` has the tree built elsewhere. It drops that if the ranges have changed meanwhile.
The longest turn of a job on 100,000 ranges fell from 96 to 51 ms, in one profiled run of each. Listing the ranges is nearly all of that. The drop is unchanged, at 89 ms. Its longest stretch, of 68 ms, is in the view and the replicas.
Those two were not put in separate turns, as other tasks would meet replicas of a table that the view lacks.

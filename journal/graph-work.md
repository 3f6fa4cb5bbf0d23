# Graph work that the driver was still doing

Unseen graph jobs gained little from more cores, though their receipts said `parallel`. Timing each pass against the whole job
showed why: the table's pass took a tenth to a third of the time, and the rest went on a collection that had come to the driver.
The receipts' notes gave four causes, in the unseen jobs and in 18 more walks written in other styles.

| cause | for example | what was built |
|---|---|---|
| a loop goes through a set | `for b in near[a]`, `for a, b in edges` | CPython's order, from hashes |
| lookups that no join serves, or that a join serves dearly | chains of sponsors, triangles, `t.payee in frontier` | a copy for every piece, straight from the rows |
| the loop is over the driver's own frontier or queue | breadth-first search | that loop as a pass |
| one write or one real operand fills the collection | the last group of a `groupby`, `seen.update(found)` | writing back; mixed operators |

## Figures

One node on 8 threads of a shared AMD EPYC VM, with 9 million records made by `score.py`'s copies. Each time is the better of two
runs, or one run if that took over 4 s. Old and new were not timed alternately, and the new build has other work on exchanges in it.
Answers agreed with the old build's. The copies repeat every key but the leading one, so hubs are 60 times their natural size.

| job | before, s | after, s | gain over one core |
|---|--:|--:|--:|
| `friend_groups` | 14.2 | 4.9 | 4.1 |
| `wallet_communities` | 5.0 | 1.7 | 4.6 |
| `guilt_by_association` | 3.5 | 1.4 | 4.0 |
| `default_contagion` | 0.93 | 0.28 | 2.5 |
| `device_farms` | 0.42 | 0.39 | 2.0 |
| `source_of_funds`, on 63 million | 40, in the first scoring | 0.40 | 3.7 |
| `referral_depths` | not timed | 0.69 | 1.6 |
| `upline_commission` | not timed | 0.57 | 2.7 |
| `downline_points` | not timed | 1.3 | 1.9 |
| `main_supplier_cycles` | not timed | 1.3 | 7.7 |
| a whole graph by a queue | not timed | 2.0 | 4.5 |
| a whole graph by levels | 3.4 | 1.2 | 3.4 |
| cycles of three | 8.6 | 2.9 | 3.3 |
| triangles | 1.4 | 1.1 | 2.0 |
| flows in both directions, in nested dicts | 2.9 | 0.66 | 6.7 |
| spreading a share of taint | 2.3 | 0.65 | 6.0 |

## The order of a set

| option | outcome |
|---|---|
| prove that the order cannot show | Reasoned only. A Counter or dict that is filled in the loop takes the set's order, so the proof would fail for most jobs |
| have CPython build each set whose order is needed | Reasoned only. Each would cross into Python and back as values |
| model CPython's table | Chosen. A set that has lost no member is its members as they came, and one number: the table's size before the first. A union that resizes only reorders the members |

The generator found what I had missed. `s & s` and `s.union(s)` have short cuts for one object on both sides, and two reads of a
held entry are two objects. That was a wrong answer before this work too. Equal operands now leave the record to the driver.
Later, a cache of opened boxes let a set outlive the Python engine's notes of its order; 2 of 1,500 seeds showed it.

A set made by operators has a recipe for its order. That could run only once, since it changed its operand and no copy of a set
need have the same order. The second round of `alive -= weak` therefore restarted the job with nothing held. A clone of the table,
slot by slot, does have the same order.

## A copy or a join

A join moves each row and decodes a container for each lookup. A copy costs every worker all of it, however many there are. The
limit on a copy's size went from an eighth of the source to a 48th and then a 16th. At a 48th, a frontier of 1.5 million sent
63 million rows through an exchange (3.9 s, against 0.5 s for the level before). The 16th is reasoned from those two runs.

Sending a dict of 1.3 million ints first took 1.0 s on 8 cores, of which the workers' real work was a small part. The node encoded
it twice for each worker and three times for each piece, on its event loop. Encoding it once, and passing the rows' bytes through
without making values, gave 0.54 s in one run on busier cores. What is left is still serial in effect, and such jobs gain least.

## Frontiers

The attempt must cost nothing when it fails, so it never fills a collection, and the real iterator stays the truth.

- **A wrong answer.** The first version dropped `depth` after each level, since nothing read it after the loop. A queue's loop is now
  taken to go on after every pass.
- **Slower.** `reached |= near[node]` as a pass sent every set to the driver: 8.3 s against 2.7 s, on a busy machine. Such a loop is
  declined. Spelling it as single adds would change the set's order.
- **Hubs.** A row could make 65,536 calls, and one account with 72,000 neighbours stopped the level.

## Searches that cannot be split

Dijkstra, depth-first search and peeling by a stack were CPython's work in the driver: 23 s of processor time for 6 million edges,
two fifths of it in `heappop`. One such job never finished, because guessing keys searched the whole heap on each of thousands of
trips that were charged as cheap.

The driver now compiles the rest of such a loop, and runs it once on copies of all that it uses. Since only a finished run is
written back, native code may give up anywhere and CPython goes on from the same head.

The times below are of whole jobs in the differential runner, which runs the pieces in its own process: 100,000 nodes with five random
edges each, `threshold` at 10,000, and three runs on a shared VM.

| job | with native code, s | without, s |
|---|--:|--:|
| building the graph alone | 0.55-0.64 | 0.61 |
| and Dijkstra's search | 1.85-1.89 | 3.3-4.0 |
| and a depth-first search | 1.8-2.0 | 2.0-2.2 |

- **The depth-first search gained nothing.** Its lookups brought the graph to the driver first, so it never ran natively.
- **A wrong answer.** Results are written back by emptying and refilling each container. An outer loop over a dict that had lost keys
  then skipped entries, and one over a deque raised. `random_searches.py` has no such outer loop; a written probe found it. A live
  iterator now leaves the loop to CPython.
- The 6 million edges were not timed again.

## Not done

- **Union-find** is not split: path compression makes the final dict depend on every call.
- **Sets of sets.** The two-hop reach of every account, by `|=`, is parallel but took 22 s of processor time, where CPython in the
  driver took about 5 s.
- **A hub's row is one piece's work**, and hubs come first in a dict's order.

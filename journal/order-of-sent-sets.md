# The order of sent sets

**Problem.** A notebook has a random hash seed, and the cluster has seed 0. So `for c in RISKY`, `", ".join(RISKY)` and a float sum over a set
of strings gave another answer than the same function in the client. So did sets of None, times, enum members and objects hashed by
address, under any seed for some. `tests/system/sets_client.py` compares 44 such jobs with its own process: 41 differed.

## Options

| option | |
|---|---|
| Give the job's processes the client's hash secret | only reasoned about. It alone would also match sets that the job builds. But every str and dict of the zygote has hashed with the old one, so each notebook needs its own zygote on every node. It does nothing for addresses |
| Lay out the real table in the client's order | only reasoned about. A member must lie on its own probe sequence, so an arbitrary order needs a table full of dummies, and a lookup takes linear time |
| A subclass as a stand-in | only reasoned about. `type(s)` shows it, and the analysis and native code take exact sets only |
| Refuse where the order can show | refuses everyday programs, and needs an analysis of all that the driver runs |
| **An ordinary set, and a twin for its order** | built |

The client sends each member's hash with its slot. The driver makes the ordinary set, and a second table exactly as the client has it.
Nothing is ever looked up in that twin under the cluster's hashes. Iteration, `pop` and `dict.fromkeys` are hooked to go through it.
CPython's set algebra uses the stored hashes and never asks a member again, so running the same C function on the twins gives the
client's order for `s - t`, `set(s)` and the rest, with no model of it.

I first meant to hook every mutator. But our own C++ changes sets too, and a stale twin would give wrong members, not just a wrong order.
So a twin is compared with its set at the start of each iteration, and catches up then. A set that has gained a member whose hash in the
client is unknown loses its twin: otherwise `s.clear()` and a refill with ints, which has one right order, would get another.

Pieces need nothing. They already leave to the driver any loop in which the order of a given set may show.

## What does not match

Sets that the job builds from members, which includes `{*s}` and `s.union(a_list)`, have seed 0's order. So has the result of
an operator other than `-` whose other operand was built by the job and is over eight times as large, since a twin for it would make `s & huge` linear.
`pickle.dumps(s)` reads the table directly, and lists the members in the cluster's order.

## Cost

One node on four cores of a busy machine, 200,000 records, a client with a random seed. Three alternating runs, in ms, of the old and the
new client against the same new node; medians of 100 jobs in the first row and of 3 in the others.

| job | before | after |
|---|---|---|
| membership in a set of 20 | 21.6, 17.6, 18.4 | 19.9, 20.0, 16.0 |
| membership in a set of 143,000 | 1679, 1897, 1546 | 1759, 1995, 1592 |
| the driver goes through a set of 20, 100,000 times | 69, 98, 82 | 115, 138, 139 |
| the driver takes 200,000 intersections with it | 67, 72, 69 | 210, 192, 221 |

Starting to iterate a mutable sent set looks at its whole table, so `next(iter(s))` is linear. A frozenset is checked once.

# Crossing one morning's new mechanisms

An independent tester (a model), who wrote none of the code, read the changes after eab742bf as they were made, and tried to get a wrong answer, a crash, a leak between users or a lost write from each.
Most were tested in their authors' builds, before they landed. The machine's load was 60 to 115 on 24 cores, so nothing was timed.

**No write was lost, and nothing leaked. Every fault was in the splitter, and the worst were older than the changes.**

## Older faults

| bug | shape | found by |
|---|---|---|
| [hang-1502](bugs/hang-1502-members-of-an-enum-as-keys.md) | `counts[Level.LOW] += 1` beside `counts[Level.HIGH] += 1` crashed the driver | a case for aliases in enums. Its control, with no alias, crashed too |
| [wrong-1503](bugs/wrong-1503-entries-that-start-from-one-object.md) | with `defaultdict(lambda: ZERO)`, every key got the grand total. Inlining `__add__` brought the usual spelling to it | a generator of value classes: 7 of 1,200 jobs |
| [wrong-1500](bugs/wrong-1500-a-loop-over-a-constant-set.md) | a loop over a constant set went in another order | a case for such sets in pieces, which ran in the driver |
| [wrong-1501](bugs/wrong-1501-an-ended-zip-took-no-more.md) | a `zip` that had ended took no more from its first side | a generator of inner loops: 1 of 900 |

The first two are ordinary code. Fourteen of the project's generators, on 100 new seeds each, showed neither.

## Faults in the changes

Each was run on eab742bf too, which was right.

| change | fault |
|---|---|
| inline iterators | [`pairwise` took an item too early](bugs/wrong-1340-pairwise-took-an-item-too-early.md) |
| caches keyed by numbers | after a loop had called `f(2, True)`, the driver's `f(2.0, True)` raised where CPython has a hit. A call that raises leaves no entry for the check to find |
| tables that a cached function reads | `max(A, B, key=len).append(1)` counted as only looking |
| flags | making every combination early let `F(3.0)` succeed, and `~` missed what 3.11 caches for unknown bits |
| plain twins | NumPy drops a text's last NULs and compares 2⁶³ as a float, and pandas 1.5 raises for a span of over 292 years |
| copied containers | a subclass's `__missing__` was skipped inside a `try`. Copying back broke a live iterator of an `OrderedDict` |
| collections in attributes | `getattr(o, "__dict__")` handed out stand-ins, so `json.dumps` wrote a dict as a string. `pickle.dumps(o)` had other bytes |
| classes that wrap the table | `list(q)` and `sorted(q)` no longer called `q.__len__`, which may raise or use up a generator. `xs.append(f())` called `f` before it found that `xs` has no `append` |

The last of those was [wrong-1504](bugs/wrong-1504-an-argument-ran-before-a-missing-append.md). The cases of all the others pass in later builds.

## What was run

About 230 cases were written by hand from reading the changes. They found all but four of the faults. Of the generators, which are not in the repository:

| in the differential runner | jobs | wrong |
|---|--:|--:|
| sibling collections with tuple keys, odd texts, late types, exits and hot keys. Of these 185 had a pilot's warning, and 49 a joint log | 300 | none. Two differed by the address of None or a NaN, in a set |
| lists that are sorted as they are built, with ties, NaN and late odd values. 274 took that path | 800 | none |
| inner loops, slices, sums and reductions of containers that change meanwhile | 2,800 | 8 |
| a large collection through up to three holders or calls, and then looked at closely | 6,500 | 6 |
| classes with special methods, as totals, keys and bounds | 1,200 | 7 |
| enum members and other constants as keys | 900 | 70 crashes; none after the fix |
| replaced entries whose object has another holder | 2,000 | 127; none after the fix |
| per-key state from a shared template | 2,000 | none |

| on real nodes | result |
|---|---|
| 130 jobs of the first kind, on 60,000 and 120,000 records that are shuffled; 70 of them under 42 kills and pauses | 128 right. One passed a `job_memory_bytes` of 200 MiB, and one that is quadratic timed out |
| 120 joins by plain and tuple keys, with a second table, and 50 of them on a sample | right |
| 14 jobs with a dear step on 300,000 records. Nodes swapped in better code 16 times | right |
| 309 random saves by the nodes, in all four modes, beside eab742bf's by the driver. Then the same under kills and pauses | the same tables and the same refusals. Some refusals name another record, or say less |
| 69 saves into the table that the job read, each beside one write, update or delete, under 29 kills | 18 were whole, and 51 were refused whole. No change was undone |
| 20 users in turn on one node. Its children's memory was searched after each job | processes changed users 76 times, and none had two users' texts |
| the history checker on 12 nodes for 150 s, with kills, cuts, old and empty disks, and purges | no violation. Only 20 writes went unvouched |

### Writes that nobody vouches for

Four writers sent wide and narrow puts, deletes, updates and loads to 96 ranges on 12 nodes. Six or seven nodes were killed and lost their disks at once. They came back empty at once, empty later, or later with the old disks.
The lost ranges were given up while the writers went on, and in most rounds another node was killed or paused just then. Twelve rounds had cells of six, a quota of 2 MiB and quick repairs.

In 31 rounds, 11,327 batches were acknowledged and 48 intervals were given up. **All 166,269 keys whose last acknowledged write was sent after the loss had that write's value.** Of the others 1,624 had gone, and none had an older value.
Most keys were in ranges that survived, and about half of the rounds lost none. So this reached far fewer cases than the simulator does. No purge, retention or stream ran beside it.

## The earlier releases' faults

322 scripts that once showed a bug were run on 10f4c192. None showed a bug that had returned.

| scripts | why they did not pass |
|---|---|
| 4 | as on release 0.5: loss-14, promise-200, one that is no bug, and one that cannot be set up |
| 13 | my build had no runners for environments. With one for 3.11, the 11 that need only that passed on 849ba4a6. The other two were not run again |
| 2 | my own set-up: an ignored SIGINT, and OpenMP's threads spinning in the client. Both passed later |
| 2 | the product has changed on purpose. A lone first machine takes no write, and a returned record has no `vars`. The second passes with `dict` |
| 3 | they missed a limit of time, and are **not judged**: a bystander's job took 5 s beside the largest presplit, a save's slow job passed its 60 s beside refused requests, and one was too slow to set up |

Three more were left out, as they need release 0.3 or freeze a file system, and so were the seven that measure speed under pressure.

## What I learnt

- **Run a failing case's control, and the older build.** Two of the four older bugs came from cases that were aimed at something else.
- **The generators lacked shared defaults and constant members of enums.** They vary the loop, but nearly always start from fresh state and plain keys. The next should vary the set-up.
- **A script that accepts a refusal passes on a build that refuses everything.** Without runners, seven of the 20 scripts for packages still passed.
- A search of memory first showed leaks that were none: idle processes stay with their user, and my mark for one user, reversed, was another's.

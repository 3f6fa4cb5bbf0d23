# One flow for all of a job's modules

**Problem.** Of 23 programs that other people wrote, 13 left the driver over a quarter of CPython's time. The commonest cause was a large collection that reached another module or a constructor. Each module had a flow of its own, and once two
modules defined functions, every stand-in that left a function was filled. Pasted into one file, the same programs split.

One file was not safe either. Variables were told apart by spelling alone, so one helper's `d` spoiled another's. One `property`, `getattr` or `str.replace` anywhere kept every attribute from holding a stand-in.

## Options

| option | why it lost, or won |
|---|---|
| let stand-ins go anywhere, and check every call that leaves the job's code | a hook on each argument of each call, which a sequential loop pays for every record. Not built |
| learn the call graph as the job runs, and start again with each new edge | every lesson repeats the passes so far. Not built |
| **guess the call graph, and check the guess on the live callee** | a wrong guess only fills. So `uses/callees.h` may be loose about decorators, variables and bases, and soundness rests on the small `remote/followed.cpp` |

The same split decided containers. The flow follows a *path*, such as "item 1 of the value at `'a'`", and the running job checks that the container is small and has one name when it is added to. Any use that is not
followed puts the real collection in the stand-in's place, even inside a tuple. So the container keeps its identity.

A stand-in goes into a container only if a trial walk finds that some code takes it out, or that nothing would fill it. Otherwise `return xs, n` at a job's end would hold a list just to fill it.

## What each step gained

27 jobs were written for this, over a package of shared helpers: a graph class, metrics in a dict, an encoder, a frame, decorated stages. These are seconds of the driver's processor, on 4 million records and three nodes. Each is one run, at a load of 80 to 110 on 32 cores.
With the one flow, dataclasses and displays alone, 15 of them left the driver under 0.1 s. The later steps each mended others:

| step | job | before | after |
|---|---|--:|--:|
| `__iter__` that wraps a large collection | a graph's largest degree; a chain of frames | 1.6; 3.3 | 0.04; 0.02 |
| `cached_property` | two sums of a data set | 2.0 | 0.03 |
| `d[k] = x`, `self.d[k] = x`, `append` | counts by column; a report's sections; two sets | over 12 s in all; 4.6; 0.8 | 0.04; 0.02; 0.01 |
| a comprehension of results | counts by column | 1.5 | 0.02 |
| `isinstance(d, dict)` | a helper that checks its argument | 3.7 | 0.03 |

A held `defaultdict(Stats)` was also filled by any later loop that looked into it, as only a dict in the driver had its class turned into a function. That job went past 12 s, and now stays in the cluster.

None of the 377 recorded plans moved.

## Saying when the driver did the work

A receipt could be all `parallel` while the driver then spent seconds on what it had filled. Now the largest pass is called `partly` if the driver took over a second, and longer than all pieces (`base/serial_parts.h`). That needs a pass of a million records, since importing pandas alone can take a second.

## What went wrong

- I took `vars`, `__dict__` and `asdict` for the ways to open an object. An existing test and an independent tester (a model) both found `getattr(o, "__dict__")`. The tester also found that `pickle.dumps` gave other bytes, so a job that imports `pickle` keeps no stand-in in an attribute.
- One hook served both "this may be a stand-in" and "this may have one". A helper that is given both kinds would then fill a stand-in for the container's sake. They are now `<real>` and `<within>`.
- `list(q)` asks a wrapper for its length before it iterates, which the same tester showed. So `list` and `sorted` of a wrapper with `__len__` still read in the driver.

## Not done, in order of worth

1. **`Uses` is only half of one.** The flow's answers are `Proved` and `Guessed`, and `sequence_uses` shares its callees. `order_uses`, `entry_uses`, `top_counts` and `later_uses` still walk one function each. So `top(d, 10)` in a helper holds `d`, where the same line in place would make only its leaders.
   They need the tracer to note order, ends and lengths, and to start at a statement.
2. `zip(*rows)` is sequential (6 s in the driver), and so is a list that is made inside `tuple(... for ...)` (2.9 s). A tuple has no stand-in.
3. A list that a library takes at once is put together by replay, at about 350 ns an item, and is not refused early. Holding it and filling it by column should take a tenth of that, and `HeldRemote::fill` already refuses at once what cannot fit. It moves plans, so it needs measuring.
4. Named tuples with methods, and `attrgetter(name)` with a computed name, still fill. The second keeps stand-ins out of all of the job's attributes.
5. The compiled source is cached for the whole job, no longer for each module. What that costs a job with large shared modules was not measured.

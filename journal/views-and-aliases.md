# Views and aliases

**Problem.** [Rebuilding and comparing](rebuild-and-compare.md) shows that the cluster's objects are equal to the client's when the job starts. It did not show
that they stay so. `MappingProxyType(R)` was a proxy of a copy, `vars(obj)` was not `obj`'s dict, and `C = getcontext()` was not the current context.
An independent hunt changed one name in a job and read the other, and got wrong answers.

## Options

| option | |
|---|---|
| Refuse every view | only reasoned about. `vars(args)` and read-only proxies are ordinary |
| Describe the collector's whole graph on both sides | only reasoned about. It differs between 3.11 and 3.14, which keep attributes inline |
| **Attach what can be, and refuse what a recipe leaves out** | built |

After an object has been written, the client asks the collector which containers it holds. Any that its recipe did not write has been copied or dropped.
That is harmless unless the job reaches the container another way, and then the job is refused. This needs no list of types. The dicts of classes, functions
and modules, a partial's keywords and a cache's results are added by hand, as no recipe builds those.

The current context is installed by the driver alone, after the sources have run. Workers run the sources too, and remember which context they last set, so a
`setcontext` there would leave them with the wrong one.

A table of the library under the analyst's name, as after `from calendar import mdays`, is now a reference. The index of such tables takes 4 ms, and is made
again only when a module has been imported.

## Wrong guesses

- I took the late `__post_init__` for a fault of the packer. The front end called the method whenever the class had one, so a job that attached it itself was wrong too.
  It now asks the generated `__init__`.
- The cache of a function that depends on nothing was skipped if its keys were text. But its result may be a list that has changed since.
- `state is obj.__dict__` misses a class with both slots and a dict, whose state is a pair.

## Warnings, loggers, locale and codecs

Every shell changes the first two, so comparing them with a fresh interpreter would refuse every notebook. Filters and levels are plain data, and are sent.
Any part of the library may warn, so a filter that makes errors is always sent, and the job then runs as plain Python. Handlers hold locks and files, and
stay behind: a job is refused if it could tell.

Codecs were looked up by the names in the job's text, which missed a name that comes from the data. Python cannot list its registries, but
`gc.get_referrers` finds them, once, in 4 ms on a small heap. After `gc.freeze()` it does not, and only the names in the text are checked.

## Checks

A generator makes five views of two dicts, of 13 kinds, and loops that change one and read another. 150 seeds gave CPython's answer on 3.11 and 3.14, with no refusal.
The tests of other locales replace `setlocale`, as no other locale was installed.
All 600 unseen jobs are still packed on 3.11 without a refusal.

## Cost

Processor time to pack one parameter, in ms: the best of three, in each of three alternating runs on a busy machine. Only the cost for instances stands clear of the noise.

| parameter | before | after |
|---|---|---|
| a number | 0.42, 0.34, 0.41 | 0.40, 0.26, 0.53 |
| a dict of 100,000 | 111, 104, 119 | 103, 175, 120 |
| 30,000 lists under tuples | 484, 417, 786 | 453, 758, 491 |
| 20,000 instances of a dataclass | 579, 919, 918 | 822, 1135, 1281 |
| 50,000 Decimals | 726, 1173, 767 | 906, 1194, 868 |

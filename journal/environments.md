# Jobs run in the analyst's own Python and packages

**Problem.** The cluster had one CPython, 3.11, and no packages. A newer client's job was checked against lists of what agrees, NumPy's scalars were imitated, and models were
exported. Each list kept having holes (wrong-13, wrong-20, hang-50), and `np.mean(totals)` after a loop was refused.

## Decisions

| question | chosen | not chosen, and why |
|---|---|---|
| how a node gets another Python | a runner for each minor version, which loads the environment's `libpython` | the stable ABI: the engines read ints, sets, dicts and frames directly. A whole program for each version: one cluster could not serve two |
| what a runner compiles again | `cpython`, `frontend`, `driver` and four files of `worker`, with a precompiled header. That of 3.11 reuses the built-in objects | |
| matching | the very release, and the versions of the packages that the job reaches and of what they require | the whole environment: a notebook's has much that a node's lacks |
| nodes that differ | a round names a digest of the environment and, with packages, the kind of processor; others refuse it, as for libm | forcing NumPy's lowest level: the answer would then differ from the analyst's own run |
| imports | a second zygote that has imported the large packages, started on demand | one zygote: every job would pay for its size at each fork and reset |
| reuse of processes with packages | a driver serves one job, and a worker one user | a reset: nothing watches what a job leaves in a package, and it was not shown to be safe with their C state |
| parameters | the packages' own pickles, after the request's JSON, opened only in the sandbox | |
| results | recipes of plain data, and a fixed set of makers in the client | allowing NumPy's and pandas' own reducers: `ndarray.__setstate__` makes an array of objects from raw bytes |
| calls in pieces | a list, with checks as each step runs | trusting the list alone: `np.add(a, x, a)` writes by position |

To the analysis a package's value is an unchanging `kBuilt`, as a datetime is. That needed no new kind, but each place that assumed such a value cannot change had to be found.

## What went wrong first

- `view = totals[:1]; view *= 0.5` in a loop gave a **wrong answer**: simplification turned `*=` into `*` before the piece's check could see it. A written case found that.
- 3.13 calls `set.union` and five others with an array, not a tuple. Hooking the one place that had an assertion left two that crashed; the six are now turned back at the start.
- conda's Python calls `stat`, where Debian's calls `newfstatat`, so late imports failed in the sandbox. `stat` and `lstat` now pass the same screen of paths.
- 3.13's `PyDict_GetItem` prints the error that it used to drop, and opens the job's source to do so. A NaN key was refused as a use of files. A hook now drops these reports.
- Time zones were refused as files in a prefix that was named through a link. That was first taken for another of those reports, until 3.12 failed too.
- On 3.13, clearing an object's dict keeps its shared keys, and the guard of dict iterators missed changes.
- Every generator has an exception table from 3.12 on, and every dataclass a `__replace__` from 3.13 on. Both looked like the job's own.

## 3.14 has no runner

It can be made sound, but not by a port alone. About fifteen checks take a reference count to show that nothing else holds an object, and 3.14's stack borrows references. In a callee,
`sys.getrefcount` gives 3 for a list that the caller keeps and 2 for a fresh one on 3.13, and 1 for both on 3.14. Those checks would have to count the borrowed references of all frames. Frames also hold tagged
references, and dicts have lost `ma_version_tag`, which needs dict watchers. A 3.14 client is served by 3.11, as before.

## Tests

`tests/client/package_jobs.txt` compares bits with the client's own run, on Debian's 3.11 and conda-forge's 3.13. `test_a_random_job` generates loops over NumPy's numbers and arrays.
`tests/system/test_environments.py` has matching, and nodes that differ. Seven differential cases are right but do not split with the `sum` of 3.12 (`UNSPLIT` in `harness.py`); each has a `sum`, and the cause was not traced further.

## Costs

Four cores of a machine that was compiling on all of them, so only large differences count. 600,000 records, two nodes, Python 3.13; the second to fourth runs, in ms.

| job | plain CPython | cluster | as |
|---|---|---|---|
| count over a float | 35 | 79, 13, 7 | native |
| the same, with `np.log` of the count | 47 | 69, 64, 72 | native, with a new driver each time |
| count over a `float64` | 69 | 2869, 85, 85 | native; each node's first job with packages imports them |
| total of `float(np.log1p(x))` | 193 | 344, 348, 371 | parallel, two rounds |
| total of `np.log1p(x)` | 310 | 811, 789, 1006 | partly |
| total of a `float64` times `x` | 127 | 1391, 1619, 1390 | partly |
| `np.percentile` for each of 6,000 accounts | 491 | 474, 504, 587 | parallel |
| a rolling mean of a series for each | 1044 | 841, 787, 649 | parallel |
| LightGBM's `predict` for each | 1836 | 1528, 1239, 1139 | parallel |

So the gain from more cores is not shown here. The zygote with packages takes 59 MiB (proportional share), and each of its workers 34 to 52 MiB; that node ran in 350 MiB, with `node_memory_bytes=2G`.
A small job without packages takes 6.29, 7.26 and 6.62 ms with an environment on offer, and 6.07, 7.19 and 6.42 ms without. The runners of 3.12 and 3.13 took 47 minutes of processor time to compile.

## What remains

1. The analyst's own batches (`itertools.batched`, or a list that is flushed) do not split.
2. The imitation (`packing/foreign*.py`, the stand-ins, `agreed.py`, `changes.py`) is not deleted. Clients of 3.14 need it, and so does any cluster without the client's Python, as 0.3's docs promise. It can go when 3.14 has a runner.
3. Totals of NumPy's numbers are not folded, and arithmetic with a NumPy parameter is not native, though both were under the imitation. `float(x)` gets that back.
4. In a loop, these go to the driver: keeping an array or a frame, changing even a local array in place, a nested `tolist()`, callbacks, networkx, generators of random numbers, pandas' `Timestamp` methods, and any package under changed settings.
5. A fitted model cannot be a result. Results with packages are read by the slow unpickler.
6. A package that is edited in place, or patched in the client, is not noticed.
7. A job without packages that runs in an environment also avoids nodes whose packages differ.
8. Nodes with different processors were not tried, nor the time of a whole CI run.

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

## The rules in full, as of 0.6

A job reaches a package through a global, a value that is sent, or an `import` statement, or by asking another package for it, as with `to_pandas`. The package that holds the job's own function travels as source.

Nodes compare environments by their standard library, their time zones, conda's builds, the packages' modules and the digests in each package's `RECORD`, wherever the prefix lies. A node whose environment differs runs no pieces of the job.
Nodes look for changes every second, and running jobs then start again.

A job is `Refused` by name if the client's package differs from that of the driver's node:

- a module's file was edited on one side, which shows against its `RECORD`. Where either side has none, as with Debian's packages, the modules are compared;
- the client has changed, directly or through a setter, data that a module or a class starts with. Caches, counters and whatever else the package changes itself may differ. To learn what a package computes, the client imports it in other processes, which takes seconds, and keeps what it learns in `~/.cache/chunkwise` (or under `$XDG_CACHE_HOME`);
- the client has replaced a function or a class, or changed plain data, that the job names in a module or a class, or has put your own code in place of any member. A pandas accessor counts if the job names it. Patch it inside the job instead.

### What is exact

The answer is that of **a run on one thread, in that environment, on the cluster's kind of processor**, bit for bit.

- BLAS, OpenMP, joblib and Arrow's tables get one thread, whatever `n_jobs` or `use_threads` says. With several, your own run may add in another order: set `OMP_NUM_THREADS=1` to compare.
- NumPy and OpenBLAS choose their code by the processor. AVX-512 changes the last bits of `exp` and `log`, and the order of ties in `argsort`. So a job with packages uses only nodes with the maker and the level of its driver's processor.
  `portable_math` does not change that.
- Jobs get the node's variables that override this choice, such as `OPENBLAS_CORETYPE`, `OPENBLAS_L2_SIZE`, `NPY_DISABLE_CPU_FEATURES` and `MKL_CBWR`; `worker/environment.cpp` lists them. Set them alike on all nodes, since nodes that differ share no job with packages.
- Warning filters, `np.seterr`, `scipy.special.seterr`, a dendrogram's colours, NumPy's print options and buffer size, pandas' options, the size of your terminal, networkx's switches, XGBoost's verbosity, `sklearn.set_config` and its experimental imports come along. What `np.empty` holds is no part of an answer, and the times that scikit-learn's searches report are NaN.

| through a package, a job | |
|---|---|
| reads the clock: `pd.Timestamp.now()`, `np.datetime64("today")` | is refused |
| draws without a seed: `np.random.rand()`, `default_rng()`, `frame.sample(5)`, `KMeans(8).fit` | is refused. Seed it inside the job, or pass a generator |
| reads or writes a file, uses the network, or starts a thread or process | is refused. A package may read its own files |

These guards are for clear messages, and do not see a package seed itself in C. The sandbox is the same as for any job, and can also read the environment's `lib`, so keep no secrets there.

### Values

Whatever a package can pickle may be a parameter or a global: arrays, frames, fitted models, graphs, generators. The types in `packing/support/package_rows.py` arrive whole. Another class with its own way to be pickled arrives as that leaves it, with its public attributes, and with any others that it drops or resets if they are all plain data. It may hold your own functions and classes. An object that is reached twice stays one object, as does a NaN, and a set keeps its order.

Arrays that share their memory go on sharing it, in parameters and in a result, and pandas copies on writing just where it would have. Where that cannot be rebuilt, as for a `StringDType` or an array over a `bytearray` that is sent too, the job is `Refused`.
Arrow's arrays go on using the memory of NumPy's. A `memmap` arrives without its file, and two mappings of one file are `Refused` if either can write to it.

An array keeps its layout, on which the bits of its sums depend. Views travel with their bases while those add under 16 MiB in all, and hold only numbers or plain objects. Any other goes alone, with narrower gaps if they are wide. A base is also sent if it holds numbers, is no mapped file and is at most four times as large,
or if the job reads a `base`, `strides` or the like, or an attribute whose name it computes. Otherwise, if sent views overlap, all those of their base go in one array that spans them.

Together the values may take 496 MiB, and above 160 MiB no more than an eighth of `node_memory_bytes`. No node unpickles them: only the job's sandboxed processes do.

| a result may hold | |
|---|---|
| NumPy | numbers, dtypes, arrays, masked and record arrays, matrices and `poly1d` |
| pandas | frames, series, indexes, categoricals and other arrays, dtypes, times, periods, intervals, `NA` and `NaT` |
| SciPy | CSR, CSC and COO matrices; the named tuples of `scipy.stats`; the results of `scipy.optimize` |
| scikit-learn | linear models, scalers, imputers, decompositions, mixtures and covariances, and pipelines of them |
| networkx | graphs |

The client puts these together from plain data, with constructors that check it (`packing/support/package_makers.py`), so a result cannot make it run other code. The driver puts each together too, and the result is `Refused` if that differs from the original.
A view of a graph comes back as a frozen graph, or as a view if its graph is in the result too, where a filter of your own is refused. Anything else, such as a fitted tree, is `Refused`: return its scores or attributes.
A package's exception arrives with its class and message. A saved result stores NumPy's numbers as plain ones.

### What is parallel

Code outside loops runs once, in the driver. A loop still splits if it uses what is listed here. Any other use makes only that loop sequential, and the receipt names it.

| in a loop | for example |
|---|---|
| NumPy's numbers, and arrays, frames and fitted models that the loop does not change | `total += (t.x - mean) / spread`, `weights @ row` |
| ufuncs, and the functions in `cpython/package_support/listed_calls.py` | `np.log1p(t.x)`, `stats.norm.sf(z)`, `np.percentile(amounts, 90)` |
| the methods in `program/packages.cpp`; `apply`, `map`, `assign` and `pipe` may take your function | `pd.Series(amounts).rolling(3).mean().max()`, `model.predict_proba(rows)[0, 1]` |
| changes to an array, frame, model or seeded generator that this turn has made | `frame["p"] = scores`, `x -= x.mean()`, `LinearRegression().fit(x, y)` |
| `+=` on a float64 or int64 array from before the loop, if that is its only use and name | `grid[day, hour] += t.x`, `counts += np.histogram(p, edges)[0]` |
| keeping an array or a frame that this turn has made, in one place | `parts.append(model.predict(rows))` |

- Arithmetic and comparisons on `float64`, `int64` and `bool` numbers are native, with `math`, `abs`, `round`, `min`, `max`, `np.sqrt`, `np.abs` and `np.isnan`.
  So are comparisons with a `Timestamp` or `Timedelta`, `pd.isna`, `np.digitize`, a series or `frame.loc[key, "column"]` as a map, `in` on a column, and a loop over an array, if those stay the same. Any other loop with a package runs in CPython.
  `chunkwise.model` scores single records much faster.
- Totals of those three types are folded in the pieces. One of `float32` is added up in one place; add `float(x)` instead.
- A package's value goes to pieces, or comes from them, only if its class has a row in `packing/support/package_rows.py`, or is plain Python. One with an attribute that you have added stays in the driver.
- A record is left to the driver if its step raises inside a package, puts a list or a dict in an array, makes a package print or lay out a frame's text, or changes an array of which a view is still in use.
- A split loop prints each distinct warning once, with the loop's line, up to 100 of them.
- A job that reads an array's `base` or `flags`, or resizes one, after a loop has kept arrays starts again as plain Python.
- Each change copies its array, so make a large one from a list, and not row by row.
- A job whose loops keep arrays or frames starts again without held collections, if it has any. Keep a flat `tolist()` there.
- A loop does not split if it uses networkx, if it is given an array that holds lists or dicts, or a sparse matrix before `sum_duplicates()`, if warnings are errors,
  if the job has patched a package, or if a package's settings are not the defaults. pandas' limits on the rows, columns and width that it shows may be changed.

| zygote | starts | its children |
|---|---|---|
| without packages | with the first job | are reset between users, as the built-in one's are |
| with packages | with the first job that has any, and imports NumPy, SciPy, pandas, scikit-learn, LightGBM, XGBoost and networkx if they are there. It ends after `worker_idle_time` without a child, or sooner if memory is short | a driver serves one job, and a worker one user |

Python 3.14 has no runner. Several rewrites take an object's reference count to show that nothing else holds it, and 3.14 does not count the references on its stack. Its clients are
served by 3.11, without packages.

What differs between versions is in `cpython/internals.h` and `frontend/place.cpp`. `./dev clients` runs the client's tests and a sample of the differential tests on each version.

# What the driver does with large collections

**Problem.** Any work in the driver that grows with the table sets the slowest jobs' waits, and nobody had measured it on a team's batch.

## What was measured

The receipt's `driver_nanoseconds` for batch7, at 2 and 8 million records on three nodes, one run each on a busy machine.

| job | 2 million, ms | 8 million, ms | cause |
|---|--:|--:|---|
| `alert_load_by_day`, `backtest_rules`, `audit_sample`, `memo_keyword_hits` | 6,059, 5,686, 3,993, 95 | timeout, timeout, 14,793, 334 | their loops over the table did not split |
| `central_accounts` | 787 | 3,236 | `set(graph).union(*graph.values())` |
| `model_auc` | 176 | 978 | `return dict(groups)` filled every group |
| `merchant_payables` | 113 | 394 | 20,000 entries, just under `hold_above`. It is flat above that |
| the other 53 | 3 to 110 | 3 to 124 | |

`latency_percentiles` has `model_auc`'s cause, and showed it only at 622 million records, with 17 s. The 306 jobs of the six older batches all stayed under 250 ms. So a new batch brings about two such jobs in sixty, and they are new idioms.
That argues for a cheap general fall-back first, and only then for more spellings. I wrote 66 further spellings to find the kinds: 27 left the driver over half a second of 4.5 million records.

## The fall-back: columns

A list that a library takes was replayed call by call, and a fill made a `Value` and then an object for every item.

| option | why it lost, or won |
|---|---|
| hold the list in every hooked call, and fill it | it misses lists that have a second holder, `tuple`, `join` and what is printed |
| **give any new list the held list's route, and fill it when the pass commits** | one condition in the router. A list inside another container must be left out: a random job showed it filled into a variable that only the analysis has. So must the forecast, which took a window on the table's start for a long list, and the limit is eight times `hold_above`: at one, a short CSV report went from 1 step to 8 |
| refuse from the first pieces' forecast | a filter on the leading key makes the forecast wrong, and a wrong refusal is worse than a late one. So the rows are written, and their count and types decide |

Equal strs share an object through a small table of hashes. `is` on two of those starts the job again, and a job that names `pickle` or `marshal` shares none.
NumPy and `pd.Series` get an array without any objects, unless the call names another type, since a list and an array then raise different errors.

## The kinds that now stay in the cluster

Driver's ms on 4.5 million records, one run each at a load of about 70 on 24 cores. Each row is one change alone.

| change | spelling | before | after |
|---|---|--:|--:|
| `dict(groups)` and `copy` share the stand-ins | a median for each group; groups of records | 1,918; out of memory | 12; 15 |
| groups go through `sorted`, `max`, `min` and `enumerate` with a key | groups by their size | 581 | 15 |
| a tuple is a view of a private list | `tuple(... for ...)`; `tuple(sorted(...))` | 3,198; 1,384 | 15; 6 |
| its columns share the rows' table | `xs, ys = zip(*rows)` | 4,860 | 10 |
| a library function in a variable gets its model | a table of aggregates | 2,579 | 13 |
| columns | `pd.DataFrame` of triples; groups of records, filled | 7,830 in all; out of memory | 2,979; 2,064 |
| arrays | `np.percentile` | 2,420 in all | 314, with the import |

I first meant a tuple to be a list's stand-in with a flag. Some twenty places take such a stand-in for a list. A view is already refused by all of them, so it needed two.

Sessions in both a dict and a list were held, until a sort read the list's last item again: the dead dict still had it. Dead variables now let go when a pass leaves such an item.

## One proof of what later code sees

`order_uses`, `entry_uses` and `top_counts` each walked one function, with its own idea of a view, an item and a sort. `uses/proof.cpp` is one walk that answers all three.
It also follows locals, the job's helpers and a `return`. It takes a callee from the live globals and the caller from the live frames, so it needs no guess at the call graph.
The same file knows that a comprehension's state dies with it, as in `return sum(d[t.account].step(t) for t in txns)`.

Of the recorded plans, three lost a step or a pass and two gained a step. A helper now gets leaders as the same line in place does, for better and for worse: with 736,000 keys of about equal counts they fail,
and `top(counts, 10)` went from 18 to 237 ms in the driver and from 0.7 to 1.3 s in pieces. Leaders should be given up on a pilot's word. The tester found that it trusted a helper's defaults against `setattr`, and [a patched `Counter`](bugs/wrong-1580-a-counter-patched-after-its-loop.md), which the old walk had trusted too.

The flow (`uses/flow.h`) stays apart. It runs before the job does, since it places hooks, and may guess because the hooks check. `later_uses` stays too: it counts mentions for a price, and proves nothing.

## Prints while a job runs

| option | why it lost, or won |
|---|---|
| as parts of the result | those are calls that a checkpoint records, and a timer would make them differ between runs |
| a hook on `write` | the lowering knows the output by its exact type and methods |
| **a message without an answer, before each request and on a timer of processor time** | a job that prints nothing pays one `tell` for each request |

A job may start again, so lines are told apart by number. None is sent while an assumption is open. If a line proves wrong all the same, the client says so and prints the true output.

## Frames that cannot fit

pandas makes a dict of every record before it makes a frame. So one record in 16,384 that is used as a dict looks at who asks. If it is that function of pandas, the dicts of all its records are sure to be alive at once, and their size is known.
The job then ends as it would have later, so it still gets its second start and any page file.

| option | why it lost, or won |
|---|---|
| a hook on `pd.DataFrame` | it misses `from_records`, aliases, and calls inside libraries |
| extrapolate the driver's growth in any loop | the memory may be freed later, and no job that works may be refused |
| **a least size, in the one function where it is sure** | it names pandas' internals, so it is off for releases after 3.0 |

With `job_memory_bytes` of 2,000 MiB, one run each: `pd.DataFrame(txns)` was refused after 36 s on 4.5 million records on a busy machine. Now it takes 0.7 s on 20 million, and 6 s on 4.5 million as a cluster's first job with pandas.
`pd.DataFrame(list(txns))` takes 3 s on 4.5 million and 11 s on 20 million, as the list fits and is filled first. The least size is about half of the true one, so between 2 and 3.7 million such records the job still runs out slowly.
So does any other library that makes something large of a list that fits: `json.dumps(list(txns))` took 13 s on 20 million.

## The team's jobs and feature tables, afterwards

The two tables of features, saved from 20 million records on 8 quiet cores, one run each. Three nodes had 2,000 MiB for a job. DuckDB 1.5.1 made a table in its own file by window queries, which treat equal times a little otherwise. Only the number of rows was checked.

| table | s | processor s | most MiB in a node's job processes | DuckDB, s | processor s |
|---|--:|--:|--:|--:|--:|
| by account | 7.7 | 42 | 588 | 31.6 | 245 |
| by account, merchant and device, in time order | 25.2 | 136 | 830 | 16.4 | 126 |

Of the 106 jobs, on 4.5 million records with 40 s each and at a load of about 90, 96 gave a value. Three raised as meant, three were refused for the clock or for changing a record, and Polars failed to start a thread. The frame of the whole table ran out of memory,
and the frame for each account timed out. **So did `pd_floor`,** whose key is `pd.Timestamp(t.ts).floor(...)` and whose loop does not split. Answers were not compared.

## Not done

- The two feature tables were at first not saved from 20 million records, nor timed against DuckDB. The machine's load stayed between 70 and 140, and one run of DuckDB's queries gave no figure in the time that it had.
  Sessions in a dict and a list stay in the cluster in the differential tests, but their one run on 4.5 million records timed out at a load of 130, at 800 ns a record in pieces.
- `set(graph).union(*graph.values())` over many small sets still fills. So do a comprehension or `chain` that flattens groups, `set.intersection(*groups)`, `heapify`, `pop`, `reverse`, `count`, `{**a, **b}`, named tuples with methods, and `statistics.correlation`.
- A loop over short slices of a large list, as in `xs[i:i + 1000]`, fetches each by index, and takes several times CPython's time.
- Lists in a tuple, as in `lists[t.fraud].append(x)`, are replayed.
- Returned records are a plain list of dicts, as CPython's answer must be, so they offer no `__arrow_c_stream__`. Tables offer it, and loads take it. `polars.DataFrame(records)` and `pyarrow.Table.from_pylist(records)` give all their columns.

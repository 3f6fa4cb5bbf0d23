# A trial and a design for flat state

The stream is built, beside a relay: see [relays and streams](relays-and-streams.md). So are [containers that are never made](containers-never-made.md). The aim is 12 ns of processor time a record in each mix. The idea was to give dicts, sets, lists and attributes flat, typed forms in the
machine, to reuse buffers, to fall back for one operation, and to give sequential code one ordered stream. The machine's part is [built](flat-machine.md).

**Outcome.** The mixes take 81, 52 and 67 ns. Flat containers in the machine would save only 3 to 7 of that, and attribute slots under 1. The cost is in **state that
leaves a piece**: it is logged, boxed, sorted and read again. Flat rows and state from end to end would save about 20 in each mix, and an ordered stream 5 to 22.
All that is designed here leaves about 24, so **the aim would still be missed by twice** at this size.

## Method

One node on four threads of an AMD EPYC VM with a load of 60 to 160 on 32; 2 million records, seed 1, one user, no writes. The build is of about the time of the commit
"Record what deltas cost under nine minutes of writes". The 78 jobs of `batch3` and `batch4` that are in a mix ran alone, once to compile and then with three draws of parameters.
A mix is their weighted mean, with both batches pooled, and was not itself run.

- **Totals** are the cluster's processor time, as the median of three such runs. The mixes ranged over 76-86, 50-56 and 65-70 ns.
- **Shares** are from a fourth, under `perf record -e cpu-clock -F 700 --call-graph dwarf`. Its 30,179 samples account for 43.1 of the 43.5 s that the clocks showed.
  A worker's sample goes to the innermost frame, inlined ones too, whose source file has a category. The map from files to categories is model-labelled. A job has 213 to 7,246 samples.
- Stacks seldom unwound out of libc or mimalloc. So the allocator counts as *boxed*, and a worker's copies and system calls as *memory*.
- Only five jobs' answers were compared with CPython's: the first five below. They were the same.

One node sends nothing over a network, so a cluster's shuffle costs more. A job's fixed costs weigh ten times as much as at 20 million records.

## Where the time goes

In ns a record. *Share* is the mean over the three mixes. *Loop* is compiled code, libm, PCRE2 and the built-ins' own arithmetic. *Dispatch* is `Machine::apply` and generic arithmetic.
*Boxed* is Values, boxes, making objects and collecting them. *Text* is interning. *Shuffle* is all of the node's process, and the workers' making of rows.

| job | share | all | scan | loop | dispatch | boxed | tables | text | folds, logs | CPython | memory | shuffle | driver |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `fit_standard_scaler` | 19% | 2,166 | 54 | 441 | 938 | 36 | 0 | 51 | 53 | 4 | 76 | 501 | 12 |
| `reissue_candidates` | 15% | 898 | 21 | 85 | 10 | 131 | 9 | 17 | 76 | 95 | 84 | 304 | 66 |
| `weight_of_evidence` | 9% | 1,228 | 20 | 58 | 66 | 415 | 223 | 124 | 17 | 0 | 94 | 209 | 3 |
| `merchant_underwriting_features` | 8% | 497 | 13 | 72 | 8 | 17 | 19 | 52 | 84 | 0 | 33 | 176 | 21 |
| `probe_then_cash_out` | 5% | 184 | 11 | 11 | 0 | 19 | 1 | 5 | 9 | 0 | 20 | 103 | 4 |
| `growth_accounting` | 4% | 204 | 6 | 23 | 3 | 11 | 0 | 0 | 25 | 0 | 18 | 76 | 41 |
| `typical_monthly_spend` | 4% | 182 | 5 | 43 | 8 | 24 | 53 | 0 | 8 | 0 | 12 | 24 | 6 |
| `merchant_portal_page` | 3% | 51 | 9 | 2 | 0 | 1 | 0 | 1 | 1 | 0 | 1 | 4 | 31 |
| `dense_core` | 2% | 428 | 15 | 39 | 5 | 21 | 0 | 16 | 50 | 1 | 42 | 195 | 44 |
| `what_came_before_fraud` | 2% | 80 | 7 | 8 | 1 | 1 | 0 | 49 | 0 | 0 | 2 | 10 | 3 |
| `merchants_with_many_faces` | 2% | 154 | 8 | 42 | 2 | 3 | 1 | 55 | 5 | 0 | 9 | 24 | 4 |
| `recycled_references` | 2% | 150 | 9 | 43 | 9 | 7 | 2 | 31 | 12 | 0 | 8 | 23 | 5 |
| `network_roles` | 2% | 143 | 6 | 9 | 2 | 6 | 0 | 4 | 14 | 0 | 9 | 50 | 41 |
| `score_against_recent_scores` | 1% | 111 | 3 | 67 | 7 | 25 | 0 | 1 | 0 | 0 | 4 | 3 | 2 |
| `app_and_web_overlap` | 1% | 104 | 6 | 13 | 1 | 4 | 0 | 20 | 10 | 1 | 12 | 30 | 7 |
| **everyday**, all 78 | | 80.7 | 4.1 | 13.4 | 11.5 | 8.4 | 3.9 | 4.6 | 4.1 | 1.3 | 5.3 | 18.7 | 5.5 |
| **incident** | | 52.3 | 3.8 | 8.7 | 3.1 | 4.5 | 0.9 | 4.1 | 3.3 | 1.5 | 3.7 | 13.9 | 5.0 |
| **month end** | | 67.0 | 3.8 | 11.2 | 6.7 | 5.6 | 3.8 | 4.1 | 4.5 | 0.9 | 4.6 | 15.3 | 6.3 |

**List growth** rounds to 0 in every row, though its copies would be under *memory*. So do **attribute look-ups** in the three jobs with objects: `at_usual_place` does them inline,
so they are within *loop*. Of *CPython*, call-outs from native code are 0.1 to 0.3; the rest is nearly all one pass of `reissue_candidates`, on which native code gives up for a cause that was not found.

These 15 are a sixth of the mixes' jobs by weight. **The other 63 alone add 14, 13 and 16 ns**, of which the scan is 2, the loop 3 to 4, the driver 2 to 3 and the node 2. The median job takes 20, and 21 of the 78 meet the aim.

## Trials

One draw of parameters each. Respellings ran on the product in turn with the original, three or four times, and gave the same `repr`. CPython ran on a list of named tuples.

| job | as written | CPython | respelled | so |
|---|--:|--:|---|---|
| `fit_standard_scaler` | 1,549-2,783 | 541-758 | with `x = float(x)` in `push`: 484-547 | `x` is an int in one call and a float in two. With that mix, pieces read 16.0 million rows in 8 rounds; without, 7.1 to 7.9 in 4. There are 3.9 million calls |
| `weight_of_evidence` | 999-1,150 | 752-846 | with `if` and `else` for the choice of Counter: 980-1,076. With the dict of four bins never made: **19-21** | the cost is a dict for each record, which is boxed into a log |
| `probe_then_cash_out` | 157-199 | 527-583 | keyed by (account, card): 146-163 | no gain; why was not looked into |
| `reissue_candidates` | 988-1,069 | 453-545 | | |
| `merchant_underwriting_features` | 486-561 | 429-494 | | |

So the first two of these, and `reissue_candidates`, take about 1.3 to 3.5 times CPython's time, **almost wholly in native code**. The floor is not only a matter of falling back.

A stand-alone C++ program (`bench/flat_state_trial.cpp` at e47b5290, which reads dumped columns) then ran three jobs on the same records and parameters (clang 19, `-O3 -march=native`, one core, load 60). Its columns are plain arrays, with no checksums, and a text is 16 bytes
in the row. "Sent" rows pass once through a Unix socket, unencrypted. Each figure is the range of three runs' medians of five; the worst single run is in brackets. Some fields of each answer's first row were compared, and have CPython's values.

| job | design | ns a record |
|---|---|--:|
| `fit_standard_scaler` | pages of 8,192 records are filtered, projected and sent in order; one consumer has a flat table of structs | 18.6-18.7 (19) |
| `reissue_candidates` | rows are dealt by hash to 64 buckets and sent; a flat table of structs for each bucket; then the top k | 19.7-20.2 (28) |
| | the same, with fresh pages for the buckets | 28.1-29.8 (41) |
| | not sent: one flat table | 10.3-11.1 (15) |
| | not sent: today's layout, with cells, 40-byte entries and a table for each object, on glibc's allocator, with keys interned for free | 24.6-26.5 (37) |
| `merchant_underwriting_features` | buckets as above, with all of a bucket's sets as one table of (group, member) | 23.4-23.9 (24) |

Today's layout costs `reissue_candidates` 14 ns more than the flat one, in a job of 900.

## What each would gain by itself

These are estimates, in ns a record. They overlap, so they do not add up.

| change | everyday | incident | month end | how it was estimated |
|---|--:|--:|--:|---|
| flat rows, buckets and state, from end to end | 20 | 21 | 21 | ten of the 15 keep large state by key. Each falls to 50, about twice the trial, plus its driver, and its loop if that runs a pattern. Two were tried, and they are 13, 14 and 12 of this |
| one ordered stream | 22 | 5 | 12 | `fit_standard_scaler` at 40, twice the trial. It is one job |
| a column of ints and floats together | 17 | 4 | 9 | the same job, by a respelling with casts (584-688 against 1,980-2,783) |
| small containers that are never made | 13 | 0 | 7 | `weight_of_evidence`, as respelled. It is one job too |
| typed flat dicts, sets and lists, in the machine only | 7 | 3 | 6 | 60% of *tables* and *boxed*, the trial's ratio. Without `weight_of_evidence` it is 3 in each |
| reused buffers | under 5 | under 4 | under 4 | all samples in page faults and in freeing pages. mimalloc keeps freed memory for 2 s already |
| text keys that are not interned | under 5 | under 4 | under 4 | all of *text* |
| falling back for one operation | 1.1 | 1.4 | 0.7 | all of the Python engine. At the first draw, only 2 of the 78 jobs gave it records |
| fixed attribute slots | 0.4 | 0.3 | 0.4 | 14 ns in three jobs. Their worth is that an object can then travel as columns |

With the first, second and fourth, and in the remaining jobs 60% off *tables*, *boxed* and *dispatch* and half off *text*, the mixes take **24, 23 and 26**. About 5 of that is the driver and about half is the 63 light jobs.
Measure those at 20 million records before working on them, since their fixed costs will shrink. A new batch will have other outliers, so trust the first row most: it rests on ten jobs.

## Wrong guesses

- **That generic tables are the cost.** They are 2% to 6% of a mix. Sinks have had flat tables of words all along, and a keyed stage keeps one key's state at a time.
- **That attributes are hash look-ups.** They are a check and a load.
- **That the choice of Counter tangles `weight_of_evidence`**, as [lazy collections](lazy-collections.md) has it. Copying the call into both sides gained nothing here.
- **That `fit_standard_scaler` is slow because it is sequential.** Two thirds is from one argument of two types. The line at which the type is lost was not found: suspect `add_packing`, which boxes what no typed column holds.

## Design

One layout serves a container, a bucket and a message, so that state is not converted as it moves.

```cpp
// program/flat/words.h. It grows out of runtime/scalars.h.
struct Words {           // A column of scalars, or of the addresses of objects.
  Kind kind;             // Of every row, while `kinds` is null.
  int64_t* words;
  uint8_t* kinds;        // By row, from the first that differs: a None, or an int among floats.
};
// A tuple, a record or an object with known attributes is its items' columns, as Packing says.
struct FlatRows { const Packing* packing; std::span<Words> columns; uint32_t size, capacity; };

// program/flat/key_table.h. Numbers keys in the order in which they first come.
class KeyTable {
 public:
  uint32_t find(std::span<const int64_t> key) const;
  std::pair<uint32_t, bool> add(std::span<const int64_t> key);
  void add_all(const FlatRows& keys, std::span<uint32_t> numbers);  // With prefetching.
  void erase(uint32_t number);  // Leaves a hole until it next grows.
  void clear();                 // Keeps its buffers.
 private:
  FlatRows keys_;
  Buffer<uint32_t> slots_;      // Open addressing, at most half full.
};

// codegen/machine/objects.h. A set has no values, and a list has no keys.
struct Table : Object { KeyTable keys; FlatRows values; uint64_t first_slots; /* as today */ };

// runtime/ordered_stream.h. Pages come in key order; a few are asked for ahead.
class OrderedStream : public RecordSource { /* the producer's program, the keys, a window in bytes */ };
```

A `Buffer` comes from its worker's pool, in powers of two, and goes back when its piece ends. A worker serves one user, so no bytes pass between users. The pool counts toward `job_memory_bytes`.

**Choosing types.** Use inference inside a piece: `TypeGraph` already has the tags of each container's keys and parts, and containers that can meet share a node, so a node gets one `Packing`.
Use the first records between stages: a `Misfit` already reports the types that its calls had. Neither is trusted. A key's tuple is hashed from its items in registers, and never made.

| when a value does not fit | what happens |
|---|---|
| a scalar of another kind, as a value | the column gets its `kinds`. Code branches on the tags that the graph has, and any other goes to `Machine::apply` for that operation. A column of ints and floats is never boxed |
| a key of another kind | `1`, `1.0`, `True` and `Decimal(1)` are one key, so the table takes today's general hash and equality from then on. It keeps its order, its first keys and its address |
| a tuple of another length, or another class | the rows become one column of addresses, in place. Code compares the `packing` pointer at each access, and else calls the machine |
| an object that has another name | it is in columns only where the graph shows that it is reached through one container. Otherwise it is a `Sequence` with a cell for each attribute, unbound if absent |
| attributes set in another order, or an unknown one | it becomes a table, as today, since `vars()` shows the order |
| a big int, or a value that only CPython knows | a `kForeign` cell owns the `PyObject*`, and pure operations on it go to `Library`. One that would change a native container still gives the record up, as CPython sees only a copy |
| a NaN as a key | the record is given up, as today |

**A dict's order** is that of its rows, since a `KeyTable` appends. Across buckets, each entry has the position of its first call, and is ordered by that only if a reader can see the order. Calls within a bucket stay
in the order of their positions, so float sums keep their bits. **A set's order** is computed only when it is seen, as today, from its members in order of arrival and `first_slots` (`machine/set_layout.h`, `program/set_order.h`).
Rows are in that order, so those files only change how they read members. A bucket's sets may share one table of (group, member), whose rows of one group are its arrivals; that needs sets that only grow.

**The stream** serves a stage whose carry never forgets and whose state is small. Holders filter, project and compute what does not depend on the state; one consumer keeps the state and never encodes it between pages.
There is no scratch table, sort or guess. Producing is a pure function of the snapshot, so a lost page is asked for again by its keys. The consumer is serial, so at full size give each of a few independent keys its own.

## Work packages

In order of gain. Agree on `words.h` and `key_table.h` first, with package 1 as their owner.

| | builds | in | deletes |
|---|---|---|---|
| 1. Flat rows and buckets | `Words` with mixed kinds, which comes first; objects as columns; `KeyTable`; items 2 to 6 of [hash buckets](hash-buckets.md); the pool | `program/{flat,packing}`, `rows`, `exchange`, `runtime/{row_maker,row_stream,outputs}`, `analysis/route/layouts` | `runtime/scalars.*`; the sampling, sort and segments of keyed stages, though `rows/sort` stays for `sorted` |
| 2. The stream | `OrderedStream`, its route, and the choice of it when guesses fail | `analysis/route/{routes,stages}`, `driver/pass/stage`, `driver/picker`, `runtime/{ordered_stream,piece_runner,lanes}` | `LogRoute::Way::kOneOwner`; the tables of `driver/pass/picks.*` |
| 3. Containers that are never made | scalar replacement: a dict, list or tuple of fixed keys that does not escape becomes registers, and a loop or `update` over it is unrolled. It runs before logs are chosen | `analysis/normalize` | the parts of `literals.cpp` and of `spell_out_updates` that do this for one spelling |
| 4. The machine | tables on `KeyTable`, probed inline by tuple keys too; slots; a kept record as a row's place, so that `prev = tx` interns no text; last, `kForeign` | `codegen/{machine,emit}` | `Table::Entry` and most of `table.cpp`, `word_indexes.*`, `sinks/key_index.*`, `at_usual_place` |

Package 1 gains its 20 only with package 4's reading and writing of objects as columns, so start 4 there. `boxes.*` stays, for irregular values. Before any of them, add a generator that changes a value's kind, a key's kind and
an object's attributes late in a piece, and then prints the orders.

One small fix stands alone. `exact_sum` in `machine/operations/statistics.cpp` grows a new vector in each call, and the allocator is a fifth of `score_against_recent_scores`.

# Slices of the table, and rules as text

The method is that of [containers that are never made](containers-never-made.md), with 1 GiB for a job. Figures are ns for each record of the table. The first four answers were checked only as smaller jobs, in the tests.

| job | before | after |
|---|--:|--:|
| a sum over `txns[:40000]` | out of memory | 17-34 |
| a sum over `txns[40000:]` | out of memory | 26-28 |
| `sample(list(txns), 1000)` | out of memory | 16-19 |
| `choice(txns)`, 200 times | out of memory | 735-898 |
| `eval(code, {}, t)` in a loop | 3,858-3,933 | 26-42 |
| a lambda from `eval`, called in a loop | 1,761-1,964 | 29-47 |

## Positions

A slice of over 20,000 records, one with a step, or a ninth scattered index built the whole table.

- Gathering only the slice is enough for `txns[:40000]`, but not for `txns[40000:]`. So a long slice that is only read becomes **the table between two keys**, which one counting pass finds.
- What `sample` and `choices` draw depends only on the length. The job's own generator draws from a `range`, and one pass fetches those positions.
- Draws that come one at a time cannot be batched. After eight, one pass takes the keys of evenly spaced records, and each later pass reads only between two. That is still about 4 ms a draw.

Still built whole: a deferred list or a second table after eight scattered indexes, and `rows[1:]` in full where `rows = list(txns)`. Finding a position counts the whole table, even for one near its start.
Chunks' own counts would avoid that, but were not tried.

## Texts

Any `eval` made the job plain Python, since code without hooks could see copies, stand-ins, or variables that were never sent back. An expression that can see none of these is now *followed*: CPython runs
the very code that it would have, and the lowering inlines its syntax. Giving texts hooks would cover more of them, but every analysis of later uses would still be blind to them.

- Passing a text's names as arguments would read them too early: `bump() + calls` shows it. Each is looked up where the text reads it.
- `eval` puts `__builtins__` into its globals. If they outlive the call, the first such record is left to the driver, which costs a round. The receipt then names the Python engine, for that round's sake.
- **A wrong guess.** All the differential tests passed while a real cluster was as slow as before. The client added a call of `globals()` to any job that names `eval`, and that too makes a job plain Python.
  It now assigns each name, and `test_rules_as_text.py` goes through a real client.

`eval` without a dict of names still keeps all the job's collections in the driver, and `exec` is not followed. The other tests are `test_slices.py`, `test_texts.py` and `random_merges.py`.

## In detail, as of 0.6

### Indexes

The table, like a second table, finds an index, a slice or a random sample with a pass that counts (`positions.h`). A long slice of the table that is only read as a sequence
becomes a *stretch*, the table between two keys, so loops over it are passes. After a few passes for single items, a short table is built. A long table gets *fences*, the keys of evenly
spaced records, and each later pass reads only between two of them. The records around a scattered index are kept, until the job has used half of its memory (85% for a second table); then new ones replace old ones.
A sweep by index keeps none, unless it is not the first over a second table. After the first few, short slices keep the records around them in the same way, but never build the table. A second table of up to 20,000 records is built once it has had a loop for each of its records, and at least 1,000 loops, or 32 inside a loop over a table.
A comprehension over the table is a [lazy collection](../docs/internals/lazy-collections.md), like a list that a loop fills.

### Records and results

A record has the columns that the job's source names. Any other is fetched when it is read, together with that of the records made just after it (`cpython/records.h`).

A held result is pickled straight from its rows, and a result of plain data from its objects (`driver/result`). CPython's pickler takes the rest, with a recipe for each object from the table of types
(`packing/support/rows.py` and `returning.py`). The first two are only faster ways for the same rows.

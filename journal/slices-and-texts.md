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

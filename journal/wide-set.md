# A yardstick that nobody has tuned to

## Problem

The fixed mix of 11 jobs ran at 3.7 times DuckDB's rate, and 40 other jobs at 0.2 to 0.3 times. The unseen batches in `tests/unseen` had not shown it:
they score whether a job is "parallel, native" and scales to 8 cores, and a loop at 1,000 ns a record does both.

## Choices

| question | choice | why |
|---|---|---|
| one table, or one for each batch | one, with 26 columns | a mix needs all jobs on the same records. The old table has seven memos and int ids, which hid every cost of text and time |
| who writes the jobs | a model that saw only `TABLE.md` and `job.py` | it also set the weights, before any timing |
| how account sizes are found | running totals of 65,521 sizes, repeated | the old generator keeps a word for each account: 250 MB in every writer at 1.25 billion records of this table |
| what ranks the work | weight times processor time, alone | wall time on a shared machine moved by 3x between runs, and processor time by about 1.5x |
| processor time's source | each process's own clock | `/proc` counts in ticks of 10 ms, which is more than a light job takes on 4 million records |
| CPython's answer | streamed with the columns that the job names, and again with all if that fails or differs | jobs name columns in data, and return whole records |

Twins were checked against CPython at 200,000 and 2 million records. Casting constants to the column's enum made DuckDB's text filters about three times faster,
so the twins do that. Window twins sort rather than rely on stored order, which costs DuckDB 100 to 500 ns a record: SQL has no way to say that the rows are in order.
So per-account jobs flatter us, and plain aggregates are the harder test.

## Where 348de94 stood

4 million records, 3 nodes on 4 cores of a busy machine, two runs of each job. Processor time for each record, weighted by the mix, ours against DuckDB's:

| jobs | everyday | incident | month end | over 3x slower alone |
|---|---|---|---|---|
| 80 with small state | 143 : 54 | 91 : 37 | 125 : 41 | 32 |
| 44 with large state | 169 : 59 | 164 : 50 | 106 : 33 | 27 |

All 126 answers were exact. One job, rules given as data, was a fifth of the everyday mix. Eight ran sequentially. `itertools.groupby`, which none of the fixed 11 uses, was
in ten of the dearest forty.

## What went wrong

The ranking found a fault that no test had: 37 jobs crashed their driver after two changes, each fine by itself, both defined `chunkwise::LogRoute`. The linker
gave one the other's destructor. `tools/check_type_names.py` exists for that, and had lost count of namespaces after one too short to get a closing comment.

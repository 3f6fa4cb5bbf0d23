# Jobs that return a long list

**Problem.** Four of the seven small-state misses in batches 12 and 13 had one shape: a rule for each account that appends its
findings to a list, and returns some hundred thousand of them. Every pass was parallel and native, yet 8 cores gained only 1.1 to 2.1 times over one.

I first blamed pickling, which is serial at both ends. A timeline of one job showed three causes, and pickling was only the last.

| what was serial | why | change |
|---|---|---|
| a first round whose whole list went to the driver, and was then thrown away and run again as rows | the forecast of a log's size needs the table's rough size, and on a real node that was always 0. The link that reads ahead did not pass the question on, and its base class had a default | the method is pure virtual |
| the same, even with a size | only logs keyed by the leading key were forecast, and only if the driver had not run the loop's first records itself | any log that keeps all its calls is forecast |
| the client waited for the last part before it unpickled the first | it joined the parts, since a later attempt may void them | it unpickles while they arrive, and starts again at a new attempt's first part |

The differential tests could not see the first: their table is in memory, and answers the question itself. The same 0 had kept
[sieves](cost-per-row.md) of the table itself from being tried on a real node. I wrote two tests that I expected to fail before the fix, from a receipt's
chunks and its bytes, and both passed without it, since a receipt does not show an abandoned round. So only the compiler guards it.

## Figures

One node on 8 threads of a busy AMD EPYC VM, 63 million records, old and new alternately, twice. Both used the new client.

| job | before, s | after, s |
|---|--:|--:|
| `takeover_sequences` | 1.69, 1.74 | 0.91, 0.89 |
| `fat_finger_fills` | 0.48, 0.45 | 0.30, 0.39 |
| `receivables_ageing`, whose result is small | 0.11, 0.11 | 0.13, 0.12 |

The four jobs of the benchmark that I compared, on 16 million records, stayed within the noise of three runs.

## What was left

- Pausing the client's garbage collector while it unpickles took a very large nested result from 1.2 s to 0.55, and changed nothing for
  ordinary ones. It is the analyst's process, so it was left alone.
- The driver still pickles with CPython, at 0.4 to 0.8 µs an entry. Pieces could write pickle frames themselves, but the memo that
  keeps shared objects shared would have to span them.
- A job started with `submit` keeps its result on the node, so the client gets it in one part.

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

## Records as columns, after all

[An earlier try](drivers-share.md#records-in-a-result) found columns no quicker for the client. It built each record's dict key by key, as pickle does. What costs is growing a dict
to 26 keys and interning each name again. Making all the records from one blank, and then storing a column at a time, avoids both. Processor time for 50,000 records of 26 columns, in ms:

| | |
|---|--:|
| `pickle.loads` of namespaces | 272 to 330 |
| the same with the collector off | 197 to 236 |
| lists of the columns, and then records from a blank | 35 and 73 to 96 |

So the stream calls `add_records` for each 512 records (`records_as_columns`). That function is in the module that the client sends with a job, so other clients still get a plain pickle.
On a real result the client's time fell from 220-270 ms to 115-190 with `run`, and from 290-570 to 170-270 with `submit`.

**The target of 0.3 s is still missed.** On 20 million records and 16 busy cores, 50,000 neighbouring records take 0.43 to 0.55 s where they took 0.53 to 0.70, and scattered ones 0.66 to 0.76 where they took 0.64 to 0.97.
Over half is now the fetch of the columns that the job did not name: its keys travel as 50,000 intervals, which nodes copy and intersect several times, and its rows are packed and unpacked
in the driver. Leaving its pieces unmerged and copying intervals in bulk gained a further tenth (0.33 to 0.50 s against 0.38 to 0.54, in turn). Naming every column, so that nothing is fetched, was again no quicker.

## Heads of sorted lists

Wall-time profiles of the wide set showed several jobs that spent over half their wait in the driver, sorting a list of which they return a page. The fold for the best few existed, and each missed it by its spelling:

| spelling | why it missed | change |
|---|---|---|
| `rows[page * n : (page + 1) * n]`, `rows[0]` | the end had to be a constant or a parameter | sums and products of those are worked out before the loop, if all are ints |
| `rows = [...]`, then `rows.sort()` or `sorted(rows)` | the list was built first | the statements are joined (`joined_sorted_heads`) |
| `sorted([...])[:n]` | the list was counted, and built if it had under 20,000 items | it is a generator for as long as the model holds (`heads_of_lists`). Any exception gives the list back, so `StopIteration` stays itself |
| a tuple with a nullable column in it | two such tuples might not compare | the pass stops at a None, and the job starts again with the whole list |
| a tuple with `match.group(0)` in it | inference allowed a tuple there | it counts the arguments |

The stop costs a job whose tuples do hold None one short pass and a restart. Proving that no two tuples tie before that place would need the table's whole key in front of it, which few have.

| bytes to the driver, at 20 million records | before | after |
|---|--:|--:|
| `merchant_portal_page` | 3,200,000 | 28,000 to 91,000 |
| `scam_wording_alerts` | 3,400,000 | 160,000 |
| `largest_payments` | 460,000, and a scratch table | 12,000 to 48,000 |

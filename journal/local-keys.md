# State at keys that the leading key determines

**Problem.** `probe_then_cash_out` and `decline_runs_then_approval` keep state by card, and regrouped a row for most records: 1.3 MB for each node of 100,000 records. Each card has one account, so none needed to move.
Only the data says so, and the next write may change it.

## Options

| option | outcome |
|---|---|
| Let the owner declare that one column determines another | No. Every write would need a global check, and the default would stay slow |
| Remember a proof between jobs | No. The snapshot moves, and a driver's word cannot be trusted by other users |
| Check a column, apart from the loop | Reasoned only. A None, or a key such as `card[-8:]`, is not the column |
| Run in place, and check the keys that the same pass met | Reasoned only. It saves a scan, but a failure wastes the whole pass, and a loop that stops has not seen the keys with which the driver goes on |
| Regroup only the keys that cross, and keep the others in place | Reasoned only. A count that both halves feed is then tangled with the regrouped half, and every record is logged again |
| Cut the loop down to its keys, regroup each distinct (key, account) once, and plan the loop again | Chosen |

The cut is the one that prefetches use, and the state is the cell that tuple keys such as `(account, card)` already get. So the analysis gained one fact, `keys_are_local`, and no new way to run.

Most regrouped keys, such as merchants, are not local, and must not pay for finding that out. A page of 2,048 records rules those out with no compiling. The cut-down loop then runs on those records alone,
and the job goes on only if keys are used three times each and in one record of 16.

## Figures

40 processes of 100,000 records, seed 1, with the same answers. Times are from a machine with a load of 75 to 95.

| job | kB a node | steps | serial ms |
|---|--:|--:|--:|
| `decline_runs_then_approval` | 1,380 → 167 | 7 → 16 | 131 → 196 |
| `probe_then_cash_out` | 1,316 → 244 | 5 → 13 | 120 → 177 |

**It trades steps for bytes.** The check takes five steps. The rest are the hot account's, whose 500 cards a shuffle had spread, and which is now a [hot key](hot-keys.md). At 7 ns a byte and two hops, the bytes saved are about 160 ns a record
on separate machines, where it has not been run. Every other loop that regroups records pays one step for the page.

The check's rows carry the key's text. A 64-bit digest would about halve them, and a collision would only cost the old plan.

## Wrong guess

That the fact would be enough. Cells and groups both asked whether the body *reads* the leading key, as a way of asking whether its type is plain. A loop by card never reads it.

## Tests

`tests/differential/random_local_keys.py` has keys that are local, that cross in one late record, that cross only as `20` and `20.0`, and that are None or unhashable, under exits and exceptions.

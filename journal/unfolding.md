# Large state: the cliffs mattered, and the cost of a row did not

**Problem.** Jobs with large state set the p99 of every mix on one machine. Alone, the 37 of `batch4` and `batch5` ran at 0.80 times DuckDB's speed, and two were over three times slower.

Figures are processor ns a record of the whole cluster: three nodes on four threads, 4 million payments, and `hold_above=6400`, so that plans are those of 20 million. The machine's load was 50 to 75 on 32 threads,
which about doubles them, and runs of one build differ by a fifth. The two sides took turns, and gave the same answers. Nothing here was measured on 20 million records, in a mix, or on separate machines.

## Wrong guess: that a row has a hot spot

In profiles of about 100 such jobs, no function had over 2.5% of the whole. In four that regroup most of their records, no line had over 1.6%. Dealing was 6 to 17%, making and packing rows 5 to 15%, and reading them back 4 to 9%.
Each of these was therefore worth little:

| change | job | before | after |
|---|---|--:|--:|
| Decimals stay words from the engine to the packed batch | `revenue_concentration` | 57, 60, 52 | 54, 56, 51 |
| identities of int tuples are written without Values | `reciprocal_pairs` | 208, 202, 181 | 185, 203, 201 |
| each sink has its own portions | `merchant_underwriting_features` | 598, 520, 495 | 506, 536, 525 |
| sort keys leave out what all rows share: 9 bytes for 23 | `score_auc` | 271, 273, 238 | 217, 204, 208 |

They were timed together with the next, each on a job that the others hardly touch. `league_table` went from 87, 70, 69 to 91, 100, 82 in those runs, and took 73 to 81 in six later ones. No cause was found.

Twenty-five ordinary spellings, written for the purpose, showed far more: some took five times as long as their neighbours.

## The best calls

Each contender became Values in the piece, and again in every merge unless the sink had no key. No displaced Decimal was dropped, nor any score once a -0.0 had come, as `-x` gives.
They now go as columns, with one selection for all groups. Ties may go where a stable sort follows, or where one scalar is kept.
Taking Decimals of one exponent for plain was rejected: two pieces may have different exponents, and a heap's layout then decides between 1.5 and 1.50.

| job | before | after |
|---|--:|--:|
| `merchant_settlement` | 102, 128, 111 | 75, 74, 73 |
| `gateway_invoices` | 65, 92, 50 | 49, 48, 49 |
| `follow_the_biggest_transfer` | 49, 58, 38 | 32, 32, 31 |
| the commonest amounts, by `(-count, amount)`, once pieces test that Decimal for NaN | 337 | 92 |

## Keys that words do not tell apart

A sink made Values of each new key with a float or a Decimal in it, and they stayed boxed up to the rows. A Decimal was hashed as a fraction of big ints. Sinks now compare cells as the machine's dicts do, and columns are hashed as words.
Each job counts a sixth to a third of the records, or its transfers.

| key | before | after |
|---|--:|--:|
| `(account, amount)` | 553, 597, 568 | 181, 176, 176 |
| `(merchant, amount, date)` | 582, 614, 573 | 223, 205, 205 |
| a frozen dataclass | 386, 405, 348 | 138, 149, 116 |
| `(card, amount_usd)` | 358, 343, 344 | 229, 211, 214 |
| `net[account] -= amount`, whose `copy_negate` had asked CPython | 282, 288, 247 | 110, 98, 92 |

## Unfolding

An object with five folded fields at a merchant looked each record up in five tables, and each table made rows. To test that, a counter was respelled as `n = n % 99999999 + 1`, which has no fold.
Four jobs then took 170, 192, 106 and 41, against 390, 349, 160 and 70. **The folds cost more than they saved.**

So the pass is planned again without them. A first round does not say how many calls a fold has absorbed, so the rule is one of structure: each call comes with one that has a row anyway. Rows then only get fewer, at a hot key too.
Heavy hitters come first, so a sum with a hot key on a large cluster is planned as before.

| job | `unfolded_logs` off | on |
|---|--:|--:|
| `merchant_underwriting_features` | 457, 460, 449 | 264, 266, 276 |
| `conduit_accounts` | 106, 111, 109 | 90, 82, 71 |
| `merchant_reserve_candidates` | 99, 94, 98 | 70, 71, 88 |
| two counts and the set of accounts, for each device | 125 | **142** |

The first and last have a set and no such sum. Counting a set as a row for each call is a guess, which the last loses, as a device has one account. It could also undo the folding of a hot key, so it is made only up to 2,048 times `hold_above` records.

## Saves

A write batch is now sorted by eight bytes of each key, where comparing keys had been a third of a save of three columns. A save's first reading ends once the types are known.
On a million records (the cases of `bench/in_and_out.py`), the cluster's seconds were:

| | before | after |
|---|--:|--:|
| a load | 5.3, 4.8, 4.7 | 5.2, 4.9, 5.0 |
| a save of three columns | 1.4, 1.8, 1.8 | 1.1, 1.7, 1.6 |
| a save of whole records under another key | 10.8, 12.6, 11.5 | 9.3, 11.1, 10.3 |

**The last still takes twice a load's processor time, and 2.7 times its wait.** Every record passes through the driver, a page at a time. Only nodes that stage their own rows would end that, and it was not built.

## Not done

- A Counter of `frozenset` pairs is built in the driver, at 700. `tuple(sorted(pair))` takes 195, a sixth of it in boxing a tuple of unknown length.
- The check of [local keys](local-keys.md) is a scan of its own, about a fifth of such jobs.
- hang-14 stays. Holding a process to its limit at every moment needs the kernel or the allocator to count for us.

## Tests

`random_rankings.py`, `random_profiles.py`, `test_equal_keys.py` and `test_unfolding.py` in `tests/differential`, and `tests/program/flat_keys_test.cpp`.

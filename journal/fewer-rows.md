# Fewer rows, and cheaper ones

**Problem.** At 20 million records, jobs with large state cost 50 to 890 ns of processor time a record, often several times DuckDB's. Printing each round's rows and bytes
showed where. [An earlier try](typed-rows.md) had worked at 4 million records, where few of these jobs leave the driver.

| job | what the count showed |
|---|---|
| `card_testing` | 14.4 million rows to look at each card's last payment. The nodes took three quarters of the time |
| `merchant_underwriting_features` | five folds of one entry made 15.5 million rows of 10.7 million records, keyed by identity because `merchant` may be None |
| `monitoring_programme` | a first round of 28 pieces was thrown away, and interning merchants was 22% of the job |
| a sum of Decimals by merchant | a row for each addend |

Figures are processor time in ns a record: the wide set's table of 20 million records, three nodes on 4 cores. **The machine had a load of 30 to 70 on 32 cores**, and
one build's runs differed by up to 1.5 times, so only large steps mean anything.

## What each gains by itself

One build, switched by `CHUNKWISE_WITHOUT`; two alternating pairs.

| optimisation | job | with | without |
|---|---|--:|--:|
| `local_keys` | `card_testing` | 109, 114 | 230, 243 |
| `dense_folds_joined` | `merchant_underwriting_features` | 243, 250 | 560, 664 |
| `decimal_totals` | a sum of Decimals by merchant | 118, 127 | 308, 340 |
| `keys_seldom_none` | `pass_through_accounts` | 71, 77 | 127, 140 |
| `folds_in_bulk` | a count of 15 million records by merchant | 58, 73 | 66, 77 |
| | `monitoring_programme` | 24, 31 | 32, 37 |
| `repeats_by_entry` | `card_testing` | 106, 132 | 114, 147 |
| `shared_specimens` | a count and a sum in a list for each card; the workers alone | 23, 29 | 30, 31 |
| `floats_in_cents` | `top_merchants` | 23, 28 | 27, 28 |

`floats_in_cents` is there for the network: a price takes 2 or 3 bytes of a row, where it took 8.

## Local keys

Even free dealing would have left `card_testing` near 100 ns, for making rows and reading them back. But a card belongs to one account, and the table is in the order of accounts.

| design | why not, or why |
|---|---|
| group a portion's rows by key, and deal them as runs | every byte still moves |
| run the second stage in the piece for the keys that no other piece has, and regroup the rest | it would serve devices too, of which 3% are shared. But it needs the same check, and positions across two plans |
| guess, and check afterwards | a wrong guess costs the whole pass, and a dict of one stretch's keys is not the analyst's dict |
| **check first, with the loop's own filter, and plan it again** | built. State at a tuple with the leading key was already kept in place, so the planner gained three lines |

The check moves 950,000 pairs, and is 40% of what is left. The rest is native code's general dict, and a tuple for each record. Writing `(t.account, t.card)` by hand took 132 ns with no check at all.

The first version never applied: the planner looked for keyed state only in loops that read the leading key. Its tests passed, since their keys were computed from that key,
and they counted new plans and not logs that were spared.

## Folding in bulk

A fold by a text waited for the cache three times a call: for the atom's slot, the atom, and the sink's index. Listing calls by dictionary code and finding 2,000 groups at once lets those waits
overlap. It gains little where every record calls, because the whole dictionary was already interned ahead there. At first it gained little in `monitoring_programme` too: a second, small
Counter at the same field still interned it. So sinks with that key now follow.

Raising `hold_above` to 128,000, so that 50,000 merchants stay in the driver, changed these jobs by -45% to +25%, and over half by under 15%. Their cost was in the pieces, wherever the groups went.
So the forecast now gives up at 0.7 of the limit and not at 1.5, which had let the first round run nearly to its end.

## Totals of Decimals

The earlier objection was that rounding depends on the entry's value, which only the next stage has. So that stage checks it: the sum must be under 10^18, and `str(sum * 0)` must have no
exponent, which holds up to six places. A test of the value alone, such as `sum + big - big == sum`, misses a start like `0E-27`, whose rounding drops only zeros.
Comparing with the int 10^18 took the long way in native code and was 5% of the job; comparing floats took it from 118 to 88.

## Dealing and sorting

Dealing unpacked a wave, appended about 15 rows at a time to each of 180 hands, and packed the hands. Now all hands share one head for each array, so every size is known first and each number
is copied once. That took the nodes' share of `card_testing` from 270 to 165 ns, on the same rows.

One thread, 3 million rows, dealt to three nodes and then to parts of 1 MiB; ns a row:

| rows | first deal | second | sort | segment |
|---|--:|--:|--:|--:|
| an int key and a float | 9 | 11 | 11 | 7 |
| a merchant, a flag, a float and a card, at first | 49 | 57 | 37 | 48 |
| the same, at last | 25 | 41 | 24 | 27 |
| the identity of two ints, and the ints | 22 | 27 | 48 | 29 |

**Wrong guess:** that the second line was bound by memory. Prefetching each batch changed little. Clang had made branches of a running maximum and of the loops that were written to have none,
and they were mispredicted. `base/choose.h` hides the condition from it.

Hashing a part's key texts first, so that only the distinct ones are sorted (`merged_key_texts`), takes that line's sort from 34 and 47 ns to 18 and 19. No whole job showed it.

The tags inside a tuple's identity used up the radix sort's 22 bits. Taking out the bytes that all words share took the last line's sort from 45 to 55 ns to 29 to 41, in three alternating pairs.

## Beside DuckDB

`bench/compare_wide.py --records 20e6 --seed 1 --rounds 2 --parts alone`, on 4 cores. "Before" is the mean of the same two draws of parameters, run ninety minutes earlier
under another load. Other changes made meanwhile are included, so the table above says better what each step gained.

| job | before | after | DuckDB |
|---|--:|--:|--:|
| `merchant_underwriting_features` | 881 | 211 | 173 |
| `card_testing` | 379 | 102 | 416 |
| `probe_then_cash_out` | 355 | 118 | 438 |
| `decline_runs_then_approval` | 460 | 110 | 707 |
| `top_merchants` | 119 | 29 | 21 |
| `monitoring_programme` | 54 | 27 | 27 |
| `gateway_invoices` | 55 | 32 | 22 |
| `pass_through_accounts` | 179 | 49 | 25 |
| `conduit_accounts` | 141 | 34 | 26 |
| `cards_exposed_in_breach` | 136 | 45 | 32 |
| `common_point_of_purchase` | 364 | 103 | 66 |
| `merchant_target_encoding` | 165 | 129 | 62 |
| `cross_border_transfer_matrix` | 66 | 65 | 35 |
| `reciprocal_pairs` | 200 | 141 | 42 |
| `account_pagerank` | 446 | 431 | 120 |

**The aim was half of DuckDB's, and only the three jobs with state for each card reach it.** Half of `cards_exposed_in_breach` was its sieve, which tested a text for equality with `<` and `>`.

From 2 to 20 million records, with `job_memory_bytes` at 256 MiB, the processor time of `merchant_underwriting_features` and `reciprocal_pairs` grew 9 times. That of `top_merchants` and
`pass_through_accounts` grew 6 times. With the default limit, a sum of Decimals by merchant grew 19 times and `merchant_settlement` 17, as they leave the driver in between.

## Still open

- A text costs about 40 ns a row for each column, and a tuple key is a text besides its items. Two ints in one word would make pairs as cheap as ints, if lookups had a way to say that a key does not fit.
- Two dicts at one key are folded, moved and sorted apart.
- A log that only a merge finds too large still costs a whole scan: `merchant_settlement`, with 38,000 keys and 2,000 in a piece.
  Letting the driver keep half as many calls again, once they had reached it, did not change that job's rounds, and was dropped without finding out why.
- With many edges, `account_pagerank` sends two dicts to every worker in each turn, and building them there is over a quarter of its time.
- A set of texts for each key interns every member in the stage that builds it, and again in a loop that reads it. That is most of `common_point_of_purchase`.

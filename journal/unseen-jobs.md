# First scores on unseen jobs

Batches of 40 model-written, model-labelled jobs. In batches 1 to 5, 32 are splittable without large state; in the later ones, 18.

| batch | commit | every pass parallel | native | also 3x on 8 cores, three runs | wrong |
|---|---|--:|--:|---|--:|
| 1 | cf1cab2 | 30 | 29 | not timed on an idle machine | 0 |
| 2 | af37254 | 32 | 32 | 22, 25, 23 | 0 |
| 3 | b01045d; timed at 40b398b | 30 | 31 | 24, 23, 22 | 0 |
| 4 | f193e59 | 30 | 30 | 22, in one run on a busy machine | 0 |
| 5 | f193e59 | 31 | 31 | 22, likewise | 0 |
| 6 | 201074f | 18 | 18 | 18, 16 (two runs, by the later method) | 0 |
| 7 | 201074f | 17 | 17 | 17, 15 | 0 |
| 8 | f8e3117 | 18 | 18 | 18, in one run on a busy machine | 0 |
| 9 | f8e3117 | 18 | 18 | 16, likewise | 0 |
| 10 and 11 | before 684fb9c | | | 32 of 36 | |
| 12 and 13 | c7e0fb1 | 35 of 36 | 35 | 29, at a load average of 40 to 60 | 0 |
| 14 | 14f51dc | 16 | 18 | 15, in one run | 0 |
| 15 | 14f51dc | 18 | 18 | 18, likewise | 0 |

Batch 1 first scored 26: the scorer sent jobs as text, and the client then refused four results that held the
job's own classes. With the jobs imported as an analyst would, the same binary scored 30.

## The misses

| batch | job | why |
|---|---|---|
| 1 | `deepest_overdrafts` | its records were taken one at a time, in a way that had no model |
| 1 | `latency_sla` | its state held one object in several places |
| 3 | `high_risk_corridors` | a dict was taken to be read and written at another key than the leading one |
| 3 | `customer_risk_tiers` | a carried set whose order might be seen later |

Batch 3's two were fixed along with [regrouping](regrouping.md).

## The wrong guess

Receipts said 97%, and I took the goal to be met. The first timings, on a machine with a load average of 50 to 95,
gave 1 to 3 times for many jobs, and I put that down to the load. An idle machine gave 70 to 75%.

Most of the jobs under 3 times are short: 0.05 to 0.13 s on one core for 9 million records. A larger table should
lift those, but that was not measured. These are not explained by a fixed cost, and are where to look first:

| batch | job | on one core | speed-up |
|---|---|--:|--:|
| 2 | `control_totals` | 33 to 42 s | 1.2 to 1.6 |
| 2 | `settlement_sla` | 0.95 s | 1.0 to 1.2 |
| 2 | `dormant_reactivation` | 0.2 s | 1.3 to 1.6 |
| 3 | `bank_concentration` | 0.28 s | 1.4 to 2.0 |

Their receipts say `parallel` at 150,000 records, where a pass has few pieces and little to merge. So a receipt
from a small table is weak evidence: several jobs labelled unsplittable also got `parallel` there.

## Batches 4 and 5

The four jobs above had four causes: a checksum and a sum of timedeltas that no forecast rule fitted, a piece count that was
[wrong for an idle node](cpu-per-job.md), and a long list in the driver. The new misses:

| job | why |
|---|---|
| `browser_report` | the client sends imports, classes and notebook cells as separate source units, and each was analysed alone, so `re` seemed unknown |
| `mfa_adoption_cohorts` | `.isocalendar().week` |
| `losing_streaks` | `groupby` over a generator expression over a group |

The first was the important one. The differential tests send one unit, so they could not see that any job with a class
below a helper lost its short cuts on a real cluster. A module's units are now one tree.

## Batches 6 and 7, and the method

With fixed costs near 5 ms, a job of 40 ms cannot gain 3 times, so after seeing batches 4 and 5 I added a second, larger
table for short jobs. That changes the measure in our favour, and the docs give both figures.

My first timing of these batches showed gains of 18 and 25 times on 8 cores. The scorer stopped after one run if that took
1.5 s, so the one-core time was of a cold node. It also booked a failed one-core run as 90 s. Both are fixed, and that timing was
thrown away. Ratios still move with the machine's load: one job gave 16.1 times and then 9.5.

Without large state, `balance_drawdowns` runs sequentially (`accumulate` over a group's list, inside `nlargest`). Under 3 times
in the worse run: `escalating_claimants` 2.9, `just_under_id_limit` 2.8, `uncollected_cash` 2.8 and `dispute_free_run` 2.5.
None has been profiled.

With large state, rules by another key gain 4.7 to 6.6 times, but take up to 50 s on one core. Walks and rankings gain least:
`pass_through_mules` 0.5, `trade_pagerank` 0.9, `sellers_sharing_reviewers` 1.3, `agent_customer_overlap` 1.3, `default_contagion` 1.5 and
`fastest_cash_route` 1.7. `strongest_routes` and `coordinated_senders` did not finish in 90 s.
`source_of_funds` took 0.16 s on 9 million records and 40 s on 63 million, so its 4.3 times hides a cliff. The run was stopped
before batch 7's last table was scored.

## Batches 8 and 9

These were scored on the same code as the last retiming of 6 and 7, by the same method: 34 of 36 jobs without large state, and 30
on 9 million records alone. With large state, every pass was parallel in 38 of 40; those were not timed before their fixes.

Receipts and profiles of the seven small-state misses of batches 6 to 9:

| job | where the time went | change |
|---|---|---|
| `escalating_claimants`, `just_under_id_limit` | `groupby` hands its last group to the driver, whose one write made the next pass fill 2 million entries: 1.3 s of 1.6 | [the driver's writes go back](held-collections.md) |
| `cohort_retention` | a loop over each account's set ran in the driver: 3.3 s of 3.9 | pieces go through sets in CPython's order |
| `uncollected_cash` | each piece sent the first 20,000 items of a list that was then too long to build: 105 ms of 136 | the first pass asks for 626, and a list of middling length takes a second pass |
| `balance_drawdowns` | `accumulate` over a list | below |
| `dispute_free_run`, `bank_change_cashouts` | 12 and 54 ms in all, of which the fixed part does not shrink | none of their own |

**A batch finds one gap in 36 jobs, which is too slow a way to find the rest.** So I wrote 111 short probes of the library and the
language. 53 were not both parallel and native. The commonest reason was that a model was used in a loop's body only if it was given
a generator. Using it whenever its iterator is consumed on the spot, and falling back to the real iterator if it turns out to be kept,
left 32, such as `heapq.merge`, `bytearray` state and classes that define operators. The alternative was a native iterator for each function, which would have had to call back into compiled code.

The probes also showed two faults.

- The reason given for such a loop blamed `group`, a variable of our own model, for growing with the table. A statement that pieces
  cannot run now comes first.
- A generator checks nothing until it is started, but `filter(f, None)` and `(x for x in None)` raise at once. Where the iterator was
  never started, as the second argument of a `zip` whose first is empty, we returned an answer and CPython a `TypeError`.

**Where native code calls CPython.** I guessed that the slowest native jobs, at 400 to 670 ns a record, spent their time in the library.
A count over eight batches found only eight such calls made for over one record in twenty. The worst job kept `[time, points]` in
a list, so that each item might be either, and the compiler specialised only on numbers. With times as well it went from 584 ns to 117
(9 and 1.8 million records). The rest is a long tail of text operations at 30 to 100 ns each.

## Batches 10 to 13

With large state, 21 of the 40 jobs of batches 10 and 11 gained 3 times, and 12 of batch 12's 20. Only one table of batch 13 was timed: 4 of 5.
[Hubs and lengths](hubs-and-lengths.md) follows up those misses.

Without large state, batches 12 and 13 fell to 81%, and I first put that down to the machine's load once more. But four of the seven misses
[returned a long list](large-results.md), and that found a real fault. Of the others, `worsening_payers` called a function that was not known to be pure,
`receivables_ageing` gained 2.6 times, and `first_facility_breach` stops after 0.01 s.

The scorer changed after these batches, again in our favour. It timed `submit`, which keeps a result on the node and sends it whole, and each run's time included
freeing the last one's result. It now times `run`, as an analyst would call it. Batches 14 and 15 were written after that change.

## Batches 14 and 15

Their answers and modes were checked at 53d0d0a, and they were timed at 14f51dc. Nothing in between was written with sight of them. None of these misses has been profiled.

| job | miss |
|---|---|
| `scheme_monitoring_status` | its carried state never forgets, which showed only on the large table |
| `app_scam_scorecard` | a collection whose entries depend on one another |
| `card_testing_bursts` | 1.8 times |
| `payee_alias_count` | sequential: a function under `lru_cache` was not known to be pure, as in batch 13's `intra_group_invoicing` |
| `card_rings_union_find`, `identity_rings` | union-find |
| `card_crews`, `atm_crews`, `captive_outlets`, `device_handover_speed` | 0.9, 1.3, 1.4 and 1.8 times |
| ten more with large state | 2.3 to 2.9 times; seven of them take under 1.5 s on one core |

The large-state share has hardly moved over four pairs (55, 53, about 64 and 58%), though some of each pair's misses were fixed. Every pass is parallel in
nine jobs of ten; what is left is the driver's share between passes, and it has a different cause in nearly every job.

All four jobs labelled unsplittable have the receipt `parallel` on 150,000 records, where a pass has few pieces.

# Lazy collections

The idea was to keep a large collection as a recipe, and to run that recipe for what its reader demands. This entry says which jobs would gain, what respelling nine
of them by hand gave, and [what was built](#what-was-built). docs/lazy-collections.md describes the result.

## Which jobs

The 115 interactive jobs in the everyday mixes of `batch2`, `batch3` and `batch4` were counted alone on 40 processes of 100,000 records, with `bench/growth.py`'s
settings and meter: one run after the one that compiles, seed 1, at a load average near 100. The build had [split hot keys](hot-keys.md). A job's demand is
model-labelled, from its source. Shares are weighted by the mix, whose mean job has 88 ms of serial work and sends 255 kB a node.

| demand | jobs | of the mix | of serial work | of bytes | the jobs, with serial ms |
|---|--:|--:|--:|--:|---|
| the greatest k | 24 | 18% | 18% | 29% | `reissue_candidates` 318, `merchant_underwriting_features` 266, `league_table` 181, `grep_memos` 141, `new_payee_sprees` 140, `devices_touching_fraud` 121, `conduit_accounts` 107, `recycled_references` 99, `merchants_with_many_faces` 95, `two_way_pairs` 84, `reportable_payees` 84, `merchants_losing_volume` 79, `gateway_invoices` 74, `likely_landlords` 70, `invoices_paid_by_many` 62, `accounts_with_same_payees` 46, `cash_machines_to_refill` 42, `largest_senders_to` 36, `sites_linked_in_memos` 29, `daily_cash_reports` 24, `pivot_on_addresses` 21, `merchant_portal_page` 20, `phrases_in_risky_transfers` 17, `people_you_may_pay` 5 |
| sizes | 3 | 2% | 6% | 1% | `growth_accounting` 543, `app_and_web_overlap` 213, `upstream_of_account` 13 |
| these ranks | 7 | 4% | 4% | 3% | `repurchase_intervals` 177, `typical_monthly_spend` 133, `ticket_size_by_category` 103, `latency_tail_by_route` 83, `fee_concentration` 46, `promotion_burn_down` 37, `goodwill_credits` 18 |
| one sweep | 5 | 5% | 3% | 4% | `network_roles` 322, `far_from_usual_place` 104, `outage_blast_radius` 35, `share_of_wallet` 31, `fraud_ticker` 9 |
| these keys | 2 | 1% | 0% | 0% | `follow_the_biggest_transfer` 46, `degrees_of_separation` 16. Both are views already |
| none | 74 | 71% | 69% | 64% | |

**So laziness can reach under a third of the serial work.** Five jobs with no demand to state are 4% of the mix, 51% of its serial work and 56% of its bytes. They should come first:

| job | ms | kB a node | cause, from its source and receipt |
|---|--:|--:|---|
| `weight_of_evidence` | 3,944 | 6,105 | `(bad if ... else good).update(...)` is tangled. 91e379a's `normalize/choices.cpp` copies the call into both sides |
| `shoppers_also_visit` | 1,924 | 3,133 | it is sequential. The receipt blames `next()`, which the job does not call; the cause was not found |
| `fit_standard_scaler` | 450 | 5,058 | running variances of a dozen keys, which depend on their order |
| `probe_then_cash_out`, `decline_runs_then_approval` | 105, 104 | 2,088, 2,480 | state by card is regrouped, though each card has one account |

## Respelled by hand

Each was written as the recipe would run. The cheapest of three runs counts, and each pair's answers had the same `repr`.

| job | respelled as | serial ms | steps | kB a node | pieces' ms |
|---|---|--:|--:|--:|--:|
| `growth_accounting` | sizes of set algebra, from one mask of months for each account | 548 → 24 | 176 → 8 | 67 → 6 | 380 → 92 |
| `grep_memos` | `nlargest` | 118 → 41 | 1 → 1 | 101 → 76 | 134 → 254 |
| `outage_blast_radius` | six readers in one loop | 46 → 18 | 9 → 10 | 20 → 7 | 116 → 46 |
| `league_table` | the greatest k, then only the entries ahead of those keys | 170 → 101 | 10 → 15 | 150 → 198 | 277 → 274 |
| `merchant_underwriting_features` | only the fields that rank, then all for the 500 winners | 263 → 252 | 7 → 15 | 4,280 → 937 | 1,694 → 819 |
| `merchant_portal_page` | `nlargest` | 24 → 17 | 1 → 1 | 8 → 10 | 80 → 81 |
| `share_of_wallet` | both dicts and their reader, for one account at a time | 28 → 29 | 7 → 7 | 3.5 → 3.5 | 139 → 153 |
| `fraud_ticker` | five readers in one loop | 14 → 19 | 1 → 10 | 2.5 → 4 | 35 → 28 |
| `latency_tail_by_route` | ranks from a coarse histogram, then a fine one | 81 → 88 | 5 → 15 | 148 → 199 | 138 → 179 |

Three gain 2.5 times or more, three less or only in bytes, and three nothing. The losers' collections are small at this size: `fraud_ticker`'s list fits in the driver, and the
histograms, to judge by their steps, were themselves regrouped. So a demand must be **chosen by cost**, and never applied because its shape matches. Selection by histogram was not tried on full nodes, where it should do better.

The commonest shape is a chain: a dict, a comprehension over it, a sort, a slice. A demand must pass *through* a reader to be of use.

## What was built

Recipes replaced views and put-off dicts, with the source analysis that chose the latter. The design that came with the trial was changed in five ways.

| designed | built | why |
|---|---|---|
| a `Demand` variant, and a recipe with a `source` | a stand-in's own `fetch`, `size` and `open` | a fused loop is a loop over the table, so a chain is just another recipe |
| the loop always runs in its turn, as a check | a loop with no other result is skipped, and owes the check | any sweep, build or scan for keys pays it at no cost |
| the job starts again when a recipe cannot serve | it is built in place | so a wrong guess costs nothing, and no guess from the source is needed to be lazy |
| sinks are dropped from the plan | statements are dropped from the loop, by taint | the rest is planned like any loop. For keys, each stretch becomes `if key in wanted: all else: its untainted part`, so no statement moves, and the scan is the check too |
| sieves go | sieves stay | they serve passes over the table, where there is no collection. Without them `account_rank` took 154 ms of pieces' time and 65 messages a node, against 91 and 26 |

### What it gains

Jobs written for this, on 10 one-worker processes of 400,000 records with `hold_above=2560`, counted with `bench/growth.py`'s meter. The load average was
often over 100, and times of one build differed by half between sittings, so trust the bytes. Each serial time is three runs in a row, before and after; the builds were not
alternated. Answers had the same `repr`.

| job | serial ms, before | after | kB a node |
|---|--:|--:|--:|
| counts for every merchant, 20 looked up | 78, 75, 66 | 36, 46, 34 | 278 → 3 |
| the same beside a second Counter, whose top 20 are looked up | 79, 76, 74 | 50, 49, 56 | 276 → 9 |
| the same in two passes | 98, 90, 101 | 34, 40, 34 | 653 → 9 |
| a class with a dataclass for each device, 20 looked up | 945, 925, 946 | 30, 41, 34 | 8,423 → 6 |
| `{t.txn_id: t for t in txns}`, 20 looked up | 289, 277, 185 | 25, 24, 24 | 6,910 → 4 |
| the same, from a second table of 2,000 | out of memory | 37, 43, 38 | 36 |
| two levels of a walk by counterparty | 69, 62, 65 | 36, 32, 38 | 282 → 6 |
| five reductions over a loop's list of all purchases | 121, 118, 100 | 60, 40, 70 | 16 → 15 |
| the length of a set of accounts | 22, 20, 26 | 16, 17, 19 | 22 → 3 |
| the length of a set of devices | 72, 61, 85 | 56, 78, 73 | 749 → 747 |
| five reductions over the frauds, which are built on one node as before | 36, 88, 37 | 60, 39, 51 | 78 → 79 |
| a loop's finds and three readers, likewise built | 38, 38, 35 | 57, 49, 53 | 23 → 17 |

Over 40 draws on 2 million records, `reach`, `follow_the_money` and three walks of the wide set take the same rounds and pieces' time as with views, and up to a tenth more of the driver's.
A walk through the whole graph took 1,080 ms against 1,700. It ends in the driver, because the lists that it had fetched before its dict was built count as changed, and are too many to write back.
Watching those lists as a held dict does gained nothing there (1,170 ms), and was not kept.

**Recipes by themselves did not lower the bytes of the tuning batches' everyday mix.** As the first table foretold, hardly any of those jobs look a few keys up, and their
dicts with one reader were fused already. The bytes are in regroupings whose every entry is read. So the aim of 50 kB a node is not met by this.

### Choosing

The constants in `driver/lazy/choice.cpp` are round figures from those runs: writing and reading back the list of purchases cost about 80 ns a row, and a scan for
merchants about 20 ns a record. The cost of visiting a node, and the weight of the driver's time on a large cluster, are guesses that no large cluster has checked.

| wrong guess | what it cost | now |
|---|---|---|
| every record makes a row, before pieces reported their rate | `account_pagerank` swept a list of 5% of the records in each iteration, and sent twice the bytes | the first pieces' calls for each record |
| a pass may be sent as many keys as cost half of building | `devices_tainted_by_fraud` took 794 ms against 26 | keys are sought only where building costs 16 scans, and each is priced at 4 µs |
| sweep until that has cost what building would | three readers of a list paid for two sweeps and then the build | the source's later uses are counted, and the choice is made at the first |
| a walk's guesses will do for scans | `for m, n in bad.most_common(20)` took 20 scans, as that list is in no variable | loops announce their items, and each further scan is priced at twice the last |
| an entry weighs as much as its key's records | `reach_by_hops` had its dict built, to spread a narrow level: 76 ms against 14 | the items in the fetched values |
| a level is worth a pass when it would be over a held dict | 8 of 40 draws of `follow_the_money` read the whole table, and the 40 took three times the pieces' time | only once fetching it costs what building does |

### The first round

A collection at another key than the leading one is still found to be large by a round that is then void. A pilot on one piece would add a wait to every job with a dict, and a memory of
earlier jobs would depend on their parameters; neither was built. Instead a void round ends once over half of its holders have answered (`short_void_rounds`), so it waits for the median
queue and not the slowest. Ending at the first answer would judge types and rates from one node. It changes no count on an idle cluster, and its gain under load was not measured.

### Wrong answers on the way

`random_recipes.py` found none in about 10,000 seeds. An old test found one, and reading the code two. None was in a release.

- A reader deleted from the dict that it went through, and did not raise. The source analysis had excluded that by accident.
- A reader changed the recipe's other dict, and a value that the driver had fetched earlier was served again.
- A loop that went on from a stopped sweep appended to its list, and missed the new item.

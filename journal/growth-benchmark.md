# Counting what grows with the cluster

Plans that are serial or quadratic at scale set the p99, and cost little on one machine. Separate machines are dear, and wall times of 40 processes
on a shared one say little. `bench/growth.py` counts instead, on 10 and 40 processes with the same records on each.

## What to count, and where

The receipt had rounds and the pieces' total time. Neither shows a lane: `escalating_purchases` takes two rounds at 40 nodes, and seven to nine dependent steps.

| option | verdict |
|---|---|
| Work the chain out from the web page's traces of shares, which 0.3 has too | Not built. They do not say which share waited for which, and on a busy machine order in time is not dependence |
| Read the driver's time from `/proc` | Not built. A driver that has grown leaves as soon as it has answered, and its time then goes to the zygote with the workers' |
| Carry a `CriticalPath` in each result's costs | Chosen. A holder sums a worker's pieces, a hand-over adds the path that made its seed, merging takes the greatest, and the driver's node adds up rounds, shuffles and pages. It costs four integers in each partial result and two `getrusage` calls a job; that was not timed |

A wrong guess: that steps are rounds plus hand-overs. A checksum took 6 rounds, 3 hand-overs and 8 steps, as lanes can run side by side.

Merging and sorting happen in the node's own process, so the busiest node's time is added from outside. That is one maximum for the whole job, and is too low
if different nodes are busiest in different steps. A shuffle counts as one step, a retry's wait is left out, and so are attempts before a job's last.

Two traps were avoided. `randrange` uses up more or fewer random bits with the table's size, so one seed would give the two sizes different dates after the first
account is drawn. And `hold_above` would keep a small table's accounts in the driver at 10 nodes and not at 40, so it shrinks with the records a node.

## The first results

Commit c6d6170a, whose planner is 0.3's. 100,000 records a node, seed 1, two runs at a load average of 30 to 50 on 32 threads. Each run checked 160 answers, and all were CPython's.

| | `batch3` | `batch4` | target |
|---|--:|--:|--:|
| interactive jobs, of 38, whose serial work grows at most 1.5 times | 16, 11 | 17, 17 | 95% |
| those that grow faster than the table | 3, 3 | 1, 3 | 0 |
| kB a node for each job of the everyday mix, at 40 nodes | 406, 409 | 241, 244 | 50 |

The target for bytes is for nodes with 12.5 times these records. Both batches together send 190 kB at 10 nodes and 325 at 40.

| job | growth | serial ms at 40 | why |
|---|--:|--:|---|
| `batch4.escalating_purchases` | 52, 44 | 706, 885 | `groupby` with a list for each account. The hot account spans nodes only at 40, and its list is then handed along a lane |
| `batch3.dormancy_ageing` | 11, 12 | 82, 93 | the same, though only the list's last item is read |
| `batch3.new_payee_sprees` | 5.6, 7.2 | 72, 78 | an account's set of payees is carried: one step becomes 22 to 24, in few rounds |
| `batch3.grep_memos` | 5.9, 3.4 | 119, 96 | `sorted(hits)[:200]` brings all hits, 3.4 MB, to the driver |
| `batch4.pin_lockout_preview` | 3.6, 5.5 | 55, 76 | the hot account's dict of cards is carried, and takes seven rounds to repair |
| `batch3.weight_of_evidence` | 3.3, 4.1 | 2,894, 3,224 | `(bad if ... else good).update(...)` is not split, so one piece has 2.6 million records |
| `batch3.outage_blast_radius` | 3.3, 3.6 | 25, 26 | a filtered list passes `hold_above`. Each of five readers then takes a round on one node |
| `batch4.likely_landlords` | 3.1, 2.9 | 30, 42 | two dicts are held and shuffled for their top few: one step becomes 12 |
| `batch4.league_table` | 2.7, 2.8 | 111, 123 | two huge groups, each sorted in one piece |
| `batch3.cutoff_economics` | 2.7, 2.8 | 36, 37 | float sums in lists bring 7.6 MB to the driver |

These causes are read from the receipts and the jobs' source, and were not confirmed by switching rewrites off.

A few jobs make most of the bytes, by regrouping every row. `fit_standard_scaler` (5.2 MB a node, for a dozen keys) and `reissue_candidates` are three quarters of `batch4`'s mix.
`weight_of_evidence` (8.8 MB), `merchant_underwriting_features` and `probe_then_cash_out` are four fifths of `batch3`'s.

## How far to trust it

Between the two runs the mix's bytes agreed to 1%, but a job's ratio of serial work differed by 13% at the median, and 11 of 76 jobs crossed the line of 1.5.
A plain scan already shows 1.1 to 1.3, because one node talks to more others. Many jobs have under 15 ms of serial work here, most of it fixed. So use this size to
find what grows, and score the 95% on a quiet machine with `--records 1.25e6` and more `--runs`. That size has not been run.

## After recipes, relays, local keys and the census

`batch3` and `batch4`, 100,000 records a node, seed 1, the cheaper of two runs. One run of each build: eef81bd3 at a load near 35, and 2585de18 less its last two rebased changes, on a far busier machine. The second had the first's tables,
whose much-read ranges may have been cut meanwhile. Each checked 160 answers, and all were CPython's.

| | before | after | target |
|---|--:|--:|--:|
| interactive jobs, of 76, whose serial work grows at most 1.5 times | 7 | 9 | 95% |
| those that grow faster than the table | 6 | 10 | 0 |
| kB a node for each job of the everyday mix, at 40 nodes | 224 | 89 | 50 |

**The goal for serial work is missed, and the second row is worse.** How much of that is the load was not found out. The causes below are read from receipts; none was profiled.

| cause | example | does it go on growing? |
|---|---|---|
| the driver's node talks to 31 holders in place of 9, at about 0.1 ms each | `error_budget_burn`, a plain count, grows 1.7 times for this alone | up to its cell and 31 heads |
| a collection passes `hold_above` between the two sizes | `likely_landlords`, 1 step and then 13 | no |
| the hot account spans nodes only at 40 | `new_payee_sprees`, `basket_diversity` | no, once it is split |
| float state that never forgets | `decayed_velocity_lift`, `fit_standard_scaler` | yes |
| a hot key of a later stage is one piece | `merchant_underwriting_features`, `merchants_with_many_faces` | yes |
| the driver works out a set's order | `dense_core` | yes |

`league_table` went from 10 steps to 69 once its Counters were held. Most seem to be lookups for its last 98 names, which are not fetched together.

For a later stage's hot keys, [splitting them in turn](hot-keys.md) would not do. With merchants as uneven as these it would take only the first five, and leave the next hundred to lanes. Regrouping by (key, member) and then
counting by key would serve all at once, for a second shuffle. Neither was built.

# A trial and a design for lazy collections

Nothing here is built. The lead was to keep a large collection as a recipe, and to run that recipe for what its reader demands. This entry says which jobs
would gain, what respelling nine of them by hand gave, and how to build it.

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

## Design

```cpp
// driver/lazy/recipe.h. Immutable, and shared by the stand-ins of all that one loop builds.
struct Recipe {
  LoweredLoop loop;               // With its variables' values at entry.
  Definitions definitions;
  Inputs code;                    // Inputs::kCodeOnly: what must not be rebound.
  KeySet keys;
  std::shared_ptr<Recipe> source; // Null for the table.
  std::vector<VariableIndex> results;
  Estimate estimate;              // Records that pass, entries, bytes, the largest key.
};

// analysis/demand/demand.h. Pure.
struct Keys { std::vector<Value> keys; };
struct Greatest { uint64_t count; bool reverse; std::optional<LoweredLoop> rank; };
struct Ranks { std::vector<uint64_t> ranks; };
struct Sizes {};
struct Sweep { std::vector<LoweredLoop> readers; };
using Demand = std::variant<Keys, Greatest, Ranks, Sizes, Sweep>;

// A loop whose one result is the answer. None unless that is shown.
std::optional<LoweredLoop> apply(const LoweredLoop& recipe, VariableIndex result, const Demand&);

// driver/lazy/choice.h. Pure.
enum class Way { kRunDemand, kBuild };
Way choose(const Estimate&, const Plan& demanded, const Plan& whole, Cost spent, ClusterSize);
```

`LazyRemote : Remote` holds a recipe and one of its results. `fetch` is `Keys`, `size` is `Sizes`, and `open` is `Sweep`. `sorted`, `sort` and a comprehension over a lazy
collection give another one, whose `source` is the first. A slice, an index, `most_common` or `nlargest` on that is `Greatest` or `Ranks`. So demands come from the stand-in's own calls, and
helpers and classes need no analysis of the source. `fill`, and any write, build it as today.

**Where it is made.** In `LoopRunner::attempt`, in place of `make_views` and `put_off`, for a parallel plan whose large results start empty, have a `StandInSpot` and share nothing.
The loop first runs as today. If it fits in the driver nothing is lazy, which is what `fraud_ticker` needs. The `Misfit` that now starts a regrouping makes the recipe, and its sightings are the estimate.

| what | how it stays exact |
|---|---|
| an exception, an exit or a print in the loop | the loop runs **in its turn**, with the lazy sinks' calls dropped and every risky expression still evaluated. If it stops, it is built up to the stop. That pass is left out only if `always_finishes` holds and the loop has no other effect |
| an exception in a handler, such as a sum of unlike types | a sink is lazy only if the inference shows that its handler cannot raise |
| a sort that would raise, or meets a NaN | the pass in its turn notes the kinds of the keys. Unless they are totally ordered, the list is built |
| a comprehension or a key function over a recipe | the same rules, at its own line. If it may raise, it costs a fused sweep there, and the next demand another; `choose` then builds the source |
| a variable that changes before the reader | the recipe has copies of its entry values, and the snapshot is fixed |
| a function, class or Decimal context that changes | `Inputs::unchanged` before each demand. Otherwise the job starts again with that loop banned, as today |
| mutable values, and aliases | each run makes new copies, so a recipe has one `Kinship`. A second copy of an element starts the job again |
| order | an answer carries each entry's first position. `Greatest` breaks ties by it, which is what a stable sort does |

Unlike a put-off dict, a recipe owes no exception when the job goes on, so a job that never reads it does not start again.

**Shared sweeps** are the one part that needs the source, since CPython calls readers one at a time. Do without that: the first `Sweep` of a recipe that few records pass builds it on a few
nodes, which is today's sieve, and later readers visit only those.

## Work packages

| | builds | deletes |
|---|---|---|
| 1. Recipes | `driver/lazy/{recipe,lazy_remote}`, the checking pass in `loop_runner.cpp`, `Keys` and `Sweep` | `driver/view.*`, `driver/put_off_dicts.*`, `frontend/uses/entry_uses.*` |
| 2. Demands | `analysis/demand/`, with `groups/fusion`, `groups/members` and `separable` moved in as `Sweep`, `Sizes` and `Keys`. It is pure, and tested on printed programs | `analysis/write/leaders.*`, `runtime/leaders.*` |
| 3. Lists | lazy `sorted`, slices and comprehensions in `frontend/remote/{sorting,algebra}`; a generator that changes, aliases and raises between a loop and its reader | `frontend/hooks/deferred.*`, `frontend/uses/{shortlist,top_counts,sequence_uses}.*`, `frontend/lower/lower_{shortlist,top_counts}.cpp` |
| 4. Choice | `driver/lazy/choice`, `Estimate` from `pass/outlets`, its line in `explain`, building on a few nodes | `driver/pass/sieves.*` |

Those are about 2,400 lines. Agree on `demand.h` and `recipe.h` first; package 3's generator should land before any of the rest. Delete `runtime/leaders.*` last, and only if `Greatest` on a
count by the leading key is as quick: it prunes while merging, which a sweep does not. Picks (`driver/picker.*`, `pass/picks.*`) serve sequential loops, have no collection, and should stay.

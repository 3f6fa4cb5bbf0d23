# Groups that open and close, in place of lists and boxes

Per-account work is written with `groupby`, or as a dict that a second loop goes through. In 348de94 those jobs were about a third of each mix of the wide set.

Figures are ns of processor time a record, for 4 million records on 3 nodes and 4 cores of a machine with a load of 40 to 120. Each is
`bench/compare_wide.py --parts alone`, with the answer checked. Runs differ by up to a third.

## `groupby`

The model gathered each group in a carried list of records. I expected the boxing of those records to be the cost. The profile showed
`Value::save` and `Value::load` in the worker, the node and the driver: the hot account's list went through all three at every checkpoint and seam, and
a job's wall time was nearly its processor time.

| option | outcome |
|---|---|
| Records as row numbers into kept columns | Reasoned only. It makes every list cheap, but the hot account's list still crosses pieces |
| Regroup by the leading key, with whole keys | Reasoned only. It writes a row for every record, to help the few keys that span a cut |
| Turn the loops over a group inside out, so that the carry is a few scalars | Chosen. The hand-flattened form of `approved_after_declines` costs 7, and the `groupby` form now 10 |

The last group was the hard part, since CPython's frames cannot hold half of a streamed one.

- Closing it in the driver's `restore` would have kept its results from being held. So pieces close it, and a pass that stops is planned again the old way.
- The first version planned the closing code twice, once in the body and once for the end. Two sites lose every fold that needs a sole one, the best
  few among them. It is now planned once, and copied from the finished program.
- A piece first closed whenever its interval ended between keys. But a repair's piece may reach past the keys that it reads, so groups were closed
  twice. The generator found that in its first 50 seeds.
- Once the pass closes every group, nothing follows it. So shortlists and unseen heap layouts apply, which they never had under `groupby`.

`cashback_cost` was sequential only because its filter and its body both read one dict. That now matters only if something changes the dict.

| job | before | after |
|---|--:|--:|
| customer_risk_rating | 1,256 | 54 |
| rolling_limit_impact | 1,146 | 50 |
| longest_daily_streaks | 1,005 | 56 |
| new_device_big_transfer | 786 | 47 |
| spend_jump_against_own_median | 686 | 59 |
| approved_after_declines | 591 | 10 |
| cashback_cost | 565 | 35 |
| overdraft_simulation | 539 | 18 |
| channel_combinations | 531 | 40 |
| categories_bought_together | 357 | 32 |

The aim was 10 to 30. What is left is each job's own work: sets, windows of records and medians.

Closing without streaming gained almost nothing at first (534 and 429 for two of these), which confirmed the hot list as the cost. Such a key is now
skipped by the first round, and run once in a lane with its list sealed. A job that needs two sweeps then costs 130 to 210, and still hands its list from piece to piece.
Logging each piece's part and joining the parts once would make that linear. It was not built.

## Dicts that are only gone through

A dict of lists cost a box for each entry, a second exchange to restore the dict's order, and the decoding of each box.

| option | outcome |
|---|---|
| Leave the held collection as unreplayed rows | Reasoned only. It needs no restarts, but every use of a held collection would have to know of it, and dicts at the leading key would still write rows |
| Rewrite the source into a `groupby` | Reasoned only. It serves the leading key alone |
| Skip the first loop, and join the two programs when the second is reached | Chosen. At the leading key no row is written. At any other the reader runs in the keyed stage |

Views skip only loops that provably cannot raise, which rules out most arithmetic. Here the fused pass runs the whole loop, so it is enough to start again if none
has run when the job ends. At other keys the loop is tried first and skipped only once its log proves large, since a small dict is cheapest folded.

| job | before | after the cheaper rows alone | after |
|---|--:|--:|--:|
| likely_subscriptions | 2,118 | 591 | 73 |
| device_hopping | 614 | 269 | 79 |
| common_point_of_purchase | 582 | 236 | 165 |
| addresses_per_card | 555 | 167 | 84 |
| rfm_segments | 354 | 176 | 18 |
| shared_devices | 347 | 144 | 72 |
| daily_active_accounts | 206 | 97 | 16 |
| fan_in_hubs | 153 | 68 | 48 |
| cohort_retention | 117 | 66 | 32 |

Smaller steps, each seen between two runs: walking `zip(xs, xs[1:])` and `combinations` without iterators took `likely_subscriptions` from 170 to 63 and
`categories_bought_together` from 160 to 35. Making `setdefault`'s constant dict only when it is needed took `rfm_segments` from 57 to 18.

Two wrong answers were caught before they landed. Sets became lengths although an outer loop ran their loop again. And a shortlist that is folded out of order got
its first call twice, once to make an entry that a list does not have.

## Not done

- `churn_by_country` (57, 36 rounds) and `latency_percentiles` (24) still take a stage or a sort for each of their few groups.
- A best segment over the whole table is `partly` parallel (21), since no forecast rule adds and floors at once. A floored balance that reaches its floor takes two rounds (13).
- `|=` on a set variable is only `partly` parallel, because it binds the variable again. A set that takes `update` and is then given to `sorted` is not folded, nor is `Counter.update` with a mix of keys that are not constants.

## Reading a group ahead

An independent hunt found the model of `groupby` wrong in one kind of job: it reads a whole group before the job sees the first item.
That shows if a generator yields one object again and again, if the body changes an item or a list that is the label, or if it sets the Decimal context. The check for
being out of step looked only at variables that both sides name. It now also asks the inference whether an item or a label can reach anything that the loop changes, or
whether the loop has code that it cannot follow, and then CPython's own `groupby` runs. The first fix covered only labels, and the next 29 variants showed the rest. The eleven
`groupby` jobs of the wide set stay parallel.

# What each optimisation gains by itself

**Problem.** About a hundred optimisations have a switch, and few had been timed alone. Some matched one job of the fixed mix.

## Method

`bench/switches.py` finds the jobs that use each one, from its counter on a small table. It then runs a sample of them on two clusters at once, on the same four
cores, with and without it, and checks that the answers agree. Each cluster has one node and 4 million records. The machine's load was 50 to 80 on 32 cores.

The *gain* is the geometric mean of the ratio of processor times, over 5 to 17 of the jobs, with 3 to 9 runs each. The job that gained most is shown in ns a
record, node and driver included. **A switch that no job used gave 1.02, and 1.3 for its luckiest job**, so a single figure below that says nothing, and a mean
within a tenth of 1 says little. Timing the two one after the other was worse: equal builds differed by a factor of two.

A sample can miss the jobs that matter. `once_for_each_entry` is 1.01 below; on all of its jobs it was 1.13, and `high_risk_corridors` went from 58 to 9.

| optimisation | wide jobs | gain | most: without, with | gain in the fixed mix |
|---|--:|--:|---|--:|
| `bisect` | 3 | 3.44 | `tuning.ticket_size_histogram` 53.4, 5.7 |  |
| `bounds` | 18 | 1.08 | `tuning.challenger_confusion_matrix` 38.2, 10.5 | 2.39 |
| `calls_in_lanes` | 4 | 1.22 | `batch2.scorecard_bands` 48.6, 36.9 |  |
| `closed_groups` | 18 | 5.16 | `tuning.customer_risk_rating` 407.8, 33.8 |  |
| `code_in_choices` | 1 | 26.69 | `batch3.weight_of_evidence` 646.6, 24.2 |  |
| `compiled_patterns` | 11 | 10.00 | `batch2.identifiers_in_memos` 814.1, 24.0 |  |
| `containers_in_registers` | 49 | 1.05 | `batch2.account_ip_history` 4.5, 3.8 |  |
| `counted_draws` | 1 | 1.69 | `tuning.labelling_sample` 42.7, 25.3 |  |
| `counted_members` | 7 | 1.21 | `tuning.daily_active_accounts` 41.5, 11.7 |  |
| `dense_rows` | 21 | 1.57 | `batch3.score_correlations` 50.6, 18.1 | 1.00 |
| `few_rows` | 6 | 1.08 | `tuning.merchant_fraud_cases` 6.0, 5.2 | 1.06 |
| `fields_once_a_row` | 4 | 1.11 | `batch3.probe_then_cash_out` 316.9, 238.7 |  |
| `filter` | 198 | 1.12 | `batch3.score_correlations` 49.6, 28.8 | 1.32 |
| `fixed_lookups` | 18 | 2.49 | `tuning.subpoena_export` 293.1, 16.0 | 0.94 |
| `fixed_structure` | 93 | 0.99 | `tuning.account_cards` 9.4, 8.5 | 1.07 |
| `folds_in_bulk` | 8 | 0.98 | `tuning.addresses_per_card` 77.1, 39.7 |  |
| `forecast_groups` | 165 | 0.99 | `batch2.ticket_size_by_category` 28.7, 24.4 | 1.12 |
| `fused_after_regrouping` | 44 | 1.10 | `batch3.reportable_payees` 43.7, 25.3 |  |
| `fused_at_leading_key` | 13 | 1.88 | `tuning.rfm_segments` 80.5, 21.5 |  |
| `fused_few_groups` | 8 | 1.15 | `batch2.ticket_size_by_category` 37.4, 25.6 |  |
| `halved_keys` | 5 | 1.20 | `batch3.atm_allowance_overruns` 15.8, 10.2 |  |
| `heads_of_lists` | 3 | 1.55 | `batch3.merchant_portal_page` 34.6, 13.8 |  |
| `inline_rounding` | 4 | 1.51 | `tuning.repricing_impact` 37.7, 17.5 |  |
| `intern_ahead` | 4 | 1.08 | `tuning.top_merchants` 42.3, 34.6 |  |
| `ipv4_words` | 1 | 20.56 | `tuning.blocklisted_networks` 252.5, 12.3 |  |
| `joined_calls` | 3 | 2.09 | `tuning.duplicate_transaction_ids` 44.5, 18.5 |  |
| `joined_flags` | 2 | 1.11 | `batch3.fraud_by_memo_tone` 64.2, 58.0 |  |
| `joined_sorted_heads` | 10 | 1.08 | `batch2.trial_balance` 11.7, 8.3 |  |
| `kept_stages` | 7 | 0.99 | `tuning.account_pagerank` 337.9, 315.4 |  |
| `keys_seldom_none` | 8 | 1.25 | `batch2.conduit_accounts` 141.9, 93.2 |  |
| `known_calls` | 2 | 65.27 | `tuning.backtest_rulebook` 919.1, 9.5 |  |
| `last_few` | 1 | 1.13 | `tuning.account_latest_declines` 4.4, 3.9 |  |
| `late_columns` | 155 | 1.15 | `batch3.reversals_for_reconciliation` 18.3, 11.9 | 1.03 |
| `late_empty_containers` | 1 | 4.04 | `tuning.rfm_segments` 66.5, 16.4 |  |
| `lazy_windows` | 1 | 0.99 | `tuning.velocity_breaches` 15.9, 16.1 | 1.62 |
| `lengths_for_values` | 1 | 1.05 | `tuning.addresses_per_card` 60.8, 57.7 |  |
| `list_gathers` | 3 | 0.93 | `tuning.review_queue` 10.1, 10.0 |  |
| `listed_entries` | 15 | 1.13 | `batch2.two_way_pairs` 125.6, 99.1 | 1.14 |
| `logged_output` | 1 | 1.93 | `tuning.audit_sample_csv` 17.6, 9.1 |  |
| `loops_by_key` | 9 | 0.94 | `batch2.two_way_pairs` 133.1, 117.4 |  |
| `loose_text` | 41 | 1.16 | `batch2.watchword_summary` 27.5, 15.7 |  |
| `merges_one_by_one` | 2 | 21.27 | `batch3.weight_of_evidence` 1793.8, 19.8 |  |
| `once_a_period` | 11 | 1.06 | `tuning.monthly_profit_and_loss` 31.4, 24.0 |  |
| `once_for_each_entry` | 38 | 1.01 | `tuning.safeguarded_balances` 19.0, 15.1 |  |
| `only_piece` | 2 | 1.56 | `batch3.pivot_on_addresses` 39.0, 24.6 |  |
| `optional_items` | 2 | 1.13 | `batch3.fraud_by_memo_tone` 66.3, 52.1 |  |
| `packed_addends` | 6 | 1.00 | `tuning.monthly_profit_and_loss` 26.9, 22.0 | 1.00 |
| `pickled_plainly` | 28 | 0.99 | `batch2.review_queue` 19.3, 15.5 | 0.91 |
| `pickled_rows` | 4 | 1.17 | `tuning.account_cards` 12.9, 10.4 |  |
| `plain_powers` | 2 | 1.50 | `tuning.impossible_travel` 73.5, 45.5 |  |
| `plain_walks` | 4 | 1.68 | `tuning.categories_bought_together` 135.3, 33.0 |  |
| `preimages` | 15 | 0.99 | `tuning.possible_double_charges` 50.5, 43.7 | 0.97 |
| `remembered_text` | 21 | 1.07 | `batch3.fraud_by_memo_tone` 84.6, 54.8 |  |
| `rounded_quotients` | 1 | 1.26 | `batch3.spare_change_savings` 10.9, 8.6 |  |
| `row_before` | 6 | 0.98 | `batch2.woken_accounts` 15.2, 11.8 | 1.12 |
| `rows_in_portions` | 43 | 1.01 | `tuning.account_new_devices` 12.7, 11.7 | 1.05 |
| `screened_calls` | 19 | 0.92 | `tuning.merchant_decline_breakdown` 16.2, 13.3 | 1.24 |
| `selection` | 4 | 1.13 | `tuning.account_summary` 19.3, 11.1 |  |
| `set_families` | 4 | 1.24 | `batch3.growth_accounting` 187.1, 56.8 |  |
| `shared_scans` | 2 | 1.14 | `tuning.account_summary` 11.1, 9.7 |  |
| `shared_specimens` | 5 | 0.92 | `batch3.repurchase_intervals` 83.3, 56.5 |  |
| `sorted_by_key` | 2 | 1.19 | `batch2.ticket_size_by_category` 41.9, 28.3 |  |
| `specialising` | 29 | 3.14 | `tuning.boosted_trees_log_loss` 1057.3, 25.4 |  |
| `spread_calls` | 186 | 1.05 | `batch3.atm_allowance_overruns` 16.3, 13.6 | 0.94 |
| `staged_calls` | 57 | 1.10 | `tuning.latency_percentiles` 18.7, 11.0 | 0.79 |
| `streamed_groups` | 18 | 3.68 | `tuning.channel_combinations` 145.7, 32.7 |  |
| `tally` | 165 | 1.17 | `tuning.decline_reasons` 7.2, 3.9 | 1.25 |
| `trees` | 1 | 61.85 | `tuning.boosted_trees_log_loss` 1327.6, 21.5 |  |
| `unrolling` | 19 | 1.06 | `batch2.latency_tail_by_route` 32.9, 24.6 |  |
| `wide_ints` | 1 | 0.95 | `tuning.labelling_sample` 20.4, 21.4 |  |
| `zone_tables` | 3 | 1.70 | `tuning.local_time_heatmap` 27.6, 7.1 |  |

The small table does not reach the switches of exchanges, hot keys and writes, nor about a dozen others that no job used there. `few_rows`, `packed_addends`,
`intern_ahead`, `shared_scans` and `row_before` were given their jobs by hand. `bounded_sums` and `following_peaks` save [rounds](bounded-sums.md).

## What was removed

| | lines | wide set | fixed mix | removed in |
|---|--:|---|---|---|
| the scout | 290 | no gain on its one job, measured [earlier](specialising.md) | `velocity`'s loop from 2.1-3.0 to 5.2-6.4 ns | `a3e42651` |
| lazy windows | 400 | 0.99 on its one job | that loop on to 6.5-10.5 ns | `9ff9bcb3` |
| preimages | 170 | 0.99 on 15 jobs | 0.97; `riskiest`'s loop 3.1-3.8 ns with, and 4.0 without; 4.8-5.5 on a busier machine | `ab181625` |

I had expected preimages to stay, since a logistic score is common. But `bounds` already spares the calls of `exp` and `log`, which were most of the cost.

**Nothing general replaces the two for windows.** `velocity` mispredicts its `popleft` loop, and the branch-free forms had [lost](cost-per-record.md) before. Lazy
windows alone were about 8% of the fixed mix's processor time, by its weights. With all three gone and that day's other changes, the mix took 7.4 ns a record beside
10.2 for the build before, in one side-by-side run on 8 million records; `velocity` took 19.3 beside 11.4. Much of that gain is the driver's and the node's, which
count for less on a large table.

`row_before` stays, although only `longest_decline_run` clearly gains. It matches no job's shape: it reads any carry that follows from the row before.
`screened_calls` and `list_gathers` gained nothing at a load of 25 either (0.98 on 19 jobs, 0.95 on 4), nor did `wide_ints` here. They serve no benchmark job, and
screening gains on [other everyday loops](specialising.md), so they stay for now. They are the next to question.

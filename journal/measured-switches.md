# What the switches of native code and the specialiser gain

There were 69, some never timed. The scout and `row_before` were thought to serve only the fixed mix, and were to go first. **Both pay on jobs that nobody tuned for, so both stay,** and the fixed mix loses nothing.

## The two suspects

One node with four workers, 4 million records, on cores whose other hardware threads were busy. Processor time in ns a record.

| job | with | without the scout | without late trimming too |
|---|--:|--:|--:|
| `velocity_alerts`, of a set that was written without sight of the code | 13.9, 14.0 | 18.7, 18.8 | 19.9, 21.8 |
| `velocity_breaches` of the wide set | 18.3, 19.3 | 20.4, 21.2 | 18.2, 18.7 |

Each is the median of seven runs. Only these two of 406 jobs have such a window, but a velocity rule is the commonest job of its trade.

`row_before` was judged by the samples in compiled code, on the 25 wide jobs that close groups at their keys. Eleven lost 2 to 7 ns without it, and none gained more than 1.

| job | with | without |
|---|--:|--:|
| `approved_after_declines` | 2.0 | 4.5 |
| `longest_daily_streaks` | 1.9 | 4.5 |
| `new_payee_sprees` | 5.5 | 10.5 |
| `quick_in_and_out` | 4.9 | 10.1 |
| `cloned_card_corridors` | 4.3 | 8.7 |

The earlier verdict came from five jobs, before groups were closed in pieces. Their labels are what it now serves.

## The rest

`bench/switches.py`, 2 million records, up to six jobs for each, on a crowded machine. **The noise is about a quarter:** the scout showed 0.87 on the job where the runs above give 1.1. So only larger gains say anything.

| gain, as a geometric mean | switches |
|---|---|
| over 7 | `known_calls` 71, `trees` 41, `ipv4_words` 12, `compiled_patterns` 7.1 |
| 1.9 to 3.2 | `merged_items`, `quick_squares`, `joined_flags`, `late_empty_containers`, `containers_in_registers` |
| 1.3 to 1.75 | `joined_calls`, `unrolling`, `zone_tables`, `spread_keys`, `only_piece`, `rounded_quotients`, `text_sets`, `remembered_text`, `specialising`, `optional_items` |
| within the noise | the others that a wide job uses |
| no wide job uses it | `distances`, `fixed_pairs`, `merged_containers`, `picked_entries`, `numpy_addends`, `numpy_numbers`, `radix_sorted_lists`, `recursion_in_python`, `union_columns`, `wide_ints`, `zero_addends` |

The last row was counted on tables of a few thousand records. Most of it keeps a record from the Python engine or a value from a box, which costs ten times or more, so none was deleted for want of a job.
No mechanism was shown to lose, and I deleted none on such noise. Those within it still want a run on a quiet machine, from the commit before "Make 55 switches of native code and the specialiser plain code".

The switches that are left in the emitter turn off a whole loop or stage, so that the differential tests also run the plain path: `filter`, `gate`, `tally`, `late_columns`, `dense_rows`, `row_before`, `scout`, `lazy_windows` and `specialising`.

# A yardstick that nobody has tuned to

## Problem

The fixed mix of 11 jobs ran at 3.7 times DuckDB's rate, and 40 other jobs at 0.2 to 0.3 times. The unseen batches in `tests/unseen` had not shown it:
they score whether a job is "parallel, native" and scales to 8 cores, and a loop at 1,000 ns a record does both.

## Choices

| question | choice | why |
|---|---|---|
| one table, or one for each batch | one, with 26 columns | a mix needs all jobs on the same records. The old table has seven memos and int ids, which hid every cost of text and time |
| who writes the jobs | a model that saw only `TABLE.md` and `job.py` | it also set the weights, before any timing |
| how account sizes are found | running totals of 65,521 sizes, repeated | the old generator keeps a word for each account: 250 MB in every writer at 1.25 billion records of this table |
| what ranks the work | weight times processor time, alone | wall time on a shared machine moved by 3x between runs, and processor time by about 1.5x |
| processor time's source | each process's own clock | `/proc` counts in ticks of 10 ms, which is more than a light job takes on 4 million records |
| CPython's answer | streamed with the columns that the job names, and again with all if that fails or differs | jobs name columns in data, and return whole records |

Twins were checked against CPython at 200,000 and 2 million records. Casting constants to the column's enum made DuckDB's text filters about three times faster,
so the twins do that. Window twins sort rather than rely on stored order, which costs DuckDB 100 to 500 ns a record: SQL has no way to say that the rows are in order.
So per-account jobs flatter us, and plain aggregates are the harder test.

## Where 348de94 stood

4 million records, 3 nodes on 4 cores of a busy machine, two runs of each job. Processor time for each record, weighted by the mix, ours against DuckDB's:

| jobs | everyday | incident | month end | over 3x slower alone |
|---|---|---|---|---|
| 80 with small state | 143 : 54 | 91 : 37 | 125 : 41 | 32 |
| 44 with large state | 169 : 59 | 164 : 50 | 106 : 33 | 27 |

All 126 answers were exact. One job, rules given as data, was a fifth of the everyday mix. Eight ran sequentially. `itertools.groupby`, which none of the fixed 11 uses, was
in ten of the dearest forty.

## What went wrong

The ranking found a fault that no test had: 37 jobs crashed their driver after two changes, each fine by itself, both defined `chunkwise::LogRoute`. The linker
gave one the other's destructor. `tools/check_type_names.py` exists for that, and had lost count of namespaces after one too short to get a closing comment.

## The first score

`batch2` had not been run or tuned to before. 7a018cc and 348de94 took turns for three rounds, with the [method and commands](figures-of-0-1-and-0-2.md#the-wide-set) of the docs.
348de94 ran the mixes only, without DuckDB. So its jobs were first compiled during a mix, while 7a018cc had already run each alone: that favours 7a018cc. No answer was checked.

| jobs a second, median and range | 348de94 | 7a018cc | gain |
|---|--:|--:|--:|
| everyday | 8.3 (5.0-8.8) | 21.2 (20.1-25.9) | 2.6 |
| incident | 7.8 (6.6-9.8) | 21.0 (18.4-23.6) | 2.7 |
| month end | 8.2 (7.8-9.7) | 26.8 (25.9-28.2) | 3.3 |
| everyday, without large state | 13.9 (13.8-14.2) | 49.3 (43.1-50.4) | 3.5 |
| the fixed mix | 151 (132-160) | 150 (147-152) | 1.0 |

348de94 has no p99 on the wide set: in every mix over 1% of its jobs failed. It had at least 47, 44 and 60 `LimitExceeded` in the three rounds, with a timeout of 20 s,
mostly in `backtest_rulebook` and `fees_by_business_day`. 7a018cc had no failure, but missed every target against DuckDB.

### The rounds

Jobs a second / p99 in ms. The fixed mix also has its interactive p99.

| mix | system | seed 71 | seed 72 | seed 73 |
|---|---|--:|--:|--:|
| everyday | 348de94 | 5.0 / failed | 8.3 / failed | 8.8 / failed |
| everyday | 7a018cc | 20.1 / 10,955 | 21.2 / 10,244 | 25.9 / 14,385 |
| everyday | DuckDB | 14.2 / 19,784 | 17.8 / 19,118 | 20.8 / 11,055 |
| incident | 348de94 | 9.8 / failed | 6.6 / failed | 7.8 / failed |
| incident | 7a018cc | 23.6 / 11,560 | 18.4 / 15,556 | 21.0 / 15,176 |
| incident | DuckDB | 24.5 / 14,130 | 18.8 / 15,643 | 21.8 / 13,406 |
| month_end | 348de94 | 9.7 / failed | 8.2 / failed | 7.8 / failed |
| month_end | 7a018cc | 25.9 / 12,361 | 28.2 / 8,462 | 26.8 / 9,794 |
| month_end | DuckDB | 22.4 / 10,650 | 22.8 / 9,850 | 21.6 / 10,110 |
| small_state | 348de94 | 13.9 / failed | 14.2 / failed | 13.8 / failed |
| small_state | 7a018cc | 49.3 / 10,213 | 50.4 / 10,943 | 43.1 / 12,891 |
| small_state | DuckDB | 26.9 / 9,155 | 27.2 / 9,418 | 28.7 / 10,339 |
| fixed | 348de94 | 132 / 959 / 547 | 160 / 811 / 562 | 151 / 846 / 571 |
| fixed | 7a018cc | 152 / 780 / 582 | 150 / 817 / 656 | 147 / 775 / 611 |

Jobs alone, on 7a018cc. The last three columns are weighted processor ns a record, ours against DuckDB's.

| jobs | seed | times faster | over 3x slower | everyday | incident | month end |
|---|--:|--:|--:|--:|--:|--:|
| small state, 24 | 71 | 0.93 | 4 | 29.5 : 45.8 | 28.8 : 32.2 | 26.9 : 33.7 |
| small state, 24 | 72 | 0.84 | 3 | 26.3 : 38.3 | 25.8 : 27.0 | 23.0 : 28.9 |
| small state, 24 | 73 | 0.86 | 5 | 26.6 : 41.6 | 26.0 : 30.4 | 23.3 : 30.3 |
| large state, 16 | 71 | 0.51 | 6 | 84.3 : 159.5 | 82.7 : 122.9 | 60.8 : 82.5 |
| large state, 16 | 72 | 0.47 | 7 | 81.5 : 139.5 | 94.5 : 109.8 | 57.1 : 69.9 |
| large state, 16 | 73 | 0.49 | 7 | 92.9 : 153.5 | 104.0 : 119.3 | 65.2 : 78.9 |
| all, 40 | 71 | 0.73 | 10 | 44.9 : 77.9 | 44.1 : 57.9 | 37.5 : 49.0 |
| all, 40 | 72 | 0.67 | 10 | 41.9 : 66.8 | 45.2 : 50.4 | 33.7 : 41.8 |
| all, 40 | 73 | 0.69 | 12 | 45.3 : 73.2 | 48.1 : 55.5 | 36.5 : 45.5 |

Only the 14 worst jobs of each round were kept. A cell has times slower, then ms and ns a record, ours against DuckDB's.

| job | seed 71 | seed 72 | seed 73 |
|---|--:|--:|--:|
| shoppers_also_visit | 46.24; 6,671 : 144; 456.0 : 89.4 | 62.41; 6,540 : 105; 448.0 : 56.5 | 46.37; 6,819 : 147; 439.7 : 94.3 |
| latency_tail_by_route | 5.98; 143 : 24; 30.9 : 6.5 | 6.61; 258 : 39; 60.5 : 7.8 | 6.61; 482 : 73; 55.1 : 15.3 |
| merchants_losing_volume | 5.65; 269 : 48; 80.9 : 27.6 | 8.35; 295 : 35; 58.0 : 21.2 | 9.27; 339 : 37; 69.8 : 22.2 |
| two_way_pairs | 5.59; 238 : 43; 109.7 : 23.6 | 5.96; 281 : 47; 125.8 : 28.8 | 5.50; 270 : 49; 111.2 : 26.1 |
| conduit_accounts | 4.94; 207 : 42; 80.2 : 24.2 | 5.84; 256 : 44; 103.3 : 23.4 | 7.18; 333 : 46; 154.8 : 31.8 |
| account_ip_history | 4.55; 44 : 10; 2.9 : 1.9 | 5.19; 49 : 9; 3.4 : 2.2 | 4.30; 44 : 10; 2.8 : 1.9 |
| daily_cash_reports | 4.31; 86 : 20; 12.7 : 9.2 | 3.87; 88 : 23; 12.8 : 10.0 | 2.73; 59 : 22; 13.9 : 10.1 |
| ticket_size_by_category | 4.08; 561 : 137; 62.2 : 20.0 | 3.70; 483 : 131; 55.1 : 21.1 | 4.04; 569 : 141; 61.6 : 20.8 |
| largest_senders_to | 3.83; 63 : 17; 13.2 : 8.9 | 2.26; 20 : 9; 5.8 : 4.7 | 3.30; 63 : 19; 11.2 : 8.3 |
| cards_exposed_at_merchant | 3.82; 198 : 52; 80.2 : 29.1 | 5.31; 293 : 55; 123.5 : 32.8 | 5.28; 342 : 65; 136.3 : 34.9 |
| fraud_rate_on_first_device_use | 2.87; 298 : 104; 91.5 : 76.6 | 2.98; 314 : 105; 103.6 : 75.5 | 3.05; 321 : 105; 100.2 : 76.2 |
| invoices_paid_by_many | 2.79; 148 : 53; 49.5 : 39.0 | 3.99; 161 : 40; 48.1 : 28.7 | 4.30; 174 : 41; 49.6 : 28.2 |
| cross_border_markup | 2.28; 36 : 16; 14.2 : 8.9 | 2.29; 32 : 14; 11.8 : 7.1 | 3.29; 52 : 16; 11.7 : 7.8 |
| account_statement | 2.18; 241 : 111; 82.2 : 28.6 |  |  |
| devices_touching_fraud |  | 2.38; 168 : 71; 33.2 : 50.0 | 2.35; 169 : 72; 38.6 : 51.2 |

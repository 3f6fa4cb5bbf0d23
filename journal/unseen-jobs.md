# First scores on unseen jobs

Three batches of 40 model-written, model-labelled jobs; 32 of each are splittable without large state.

| batch | commit | every pass parallel | native | also 3x on 8 cores, three runs | wrong |
|---|---|--:|--:|---|--:|
| 1 | cf1cab2 | 30 | 29 | not timed on an idle machine | 0 |
| 2 | af37254 | 32 | 32 | 22, 25, 23 | 0 |
| 3 | b01045d; timed at 40b398b | 30 | 31 | 24, 23, 22 | 0 |

Batch 1 first scored 26: the scorer sent jobs as text, and the client then refused four results that held the
job's own classes. With the jobs imported as an analyst would, the same binary scored 30.

## The misses

| batch | job | why |
|---|---|---|
| 1 | `deepest_overdrafts` | its records were taken one at a time, in a way that had no model |
| 1 | `latency_sla` | its state held one object in several places |
| 3 | `high_risk_corridors` | a dict was taken to be read and written at another key than the leading one |
| 3 | `customer_risk_tiers` | a carried set whose order might be seen later |

Batch 3's two are not fixed.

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

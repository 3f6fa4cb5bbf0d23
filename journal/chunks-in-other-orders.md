# Chunks in other orders

## The question

Every chunk is in the table's key order, so a job that groups by merchant must shuffle. The catalog allows overlapping chunks. Should it also hold copies that are ordered by merchant, counterparty, device, card or day, and let the planner take its cover from those?

An independent reviewer (a model) tried it on release 0.5 without building it. Each other order was an ordinary table with another key, holding only the columns that its jobs need, and an oracle gave each job its best table.
About 200 jobs ran on 16 one-worker processes with 12 million records, on a busy machine, so each pair took turns. Answers were compared with the base table's, not with CPython's. Nothing ran on separate machines.

## Options

| option | everyday rate, against today's | what it costs |
|---|--:|---|
| copies by merchant, counterparty and device | 1.15 to 1.27 | 60% more disk, and more for jobs that nobody foresaw |
| the same, under writes | 1.09 to 1.13 | each job also visits the base for fresh records, or each write becomes 2.4 rows and a lookup |
| all five orders | 1.35 to 1.56, by a model | over three times the disk. The order by day removes no shuffle, and only prunes |
| keeping partial results from job to job | 1.00 to 1.09; at most 1.44 if every run repeated its parameters | one batch of 100 writes spoiled all that was kept |
| **no copies, but fewer steps** | eight dear jobs, respelled by hand: 1.1 to 8.7 times less processor time each | a planner that finds those spellings |

The oracle and the choice of columns flatter the copies. The respellings flatter the last row too, as they were chosen from the profile.

## Why not

- **Orders remove bytes, and the p99 is steps.** Of 31 interactive jobs with eight steps or more, only four lost half of them with all five orders. The mean went from 19.5 to 16.6. [Separate machines](where-the-time-goes.md) later showed that a step costs 0.3 to 0.5 s under load.
- **The largest shuffle needs no copy.** `cloned_card_signals` is 1% of `batch6`'s everyday runs and 81% of its shuffled bytes. A card belongs to one account, so its state could stay where it is, but the plan that checks this is chosen only for windows of 35 days or more.
- **Exactness has two unsolved parts.** A record's position is a number that is given during one pass, and a stored copy has none. The ledger tiles one key space, and a copy with a fresh tail is two. By day, 16 of 80 jobs also got other float bits.

| respelled by hand | steps | processor time, ms |
|---|--:|--:|
| `cloned_card_signals` | 6 to 2 | 890 to 427 |
| `merchants_losing_sales` | 15 to 4 | 819 to 579 |
| `league_table` | 33 to 13 | 953 to 867 |
| `top_chargeback_merchants` | 18 to 9 | 2,000 to 229 |

So the work goes to the planner: let the catalog hint that one column depends on the leading key, and plan a job's collections together.
Look again if month-end reports become the goal, where an order by merchant alone gave 1.2 to 1.35. A second table with that key gives it today, for the price of writing twice.

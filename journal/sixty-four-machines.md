# 300 users on 64 one-core machines

## The question

On one machine, the ports and the cheaper users were measured by processor time, with nodes that share cores and a loopback network. Three things show only on separate machines: what a message costs a one-core node,
how long a round waits for the slowest of many queues, and whether 300 users' processes fit in 4 GiB. So: with 300 users, TLS and full writes, how far is the fixed mix from 100 jobs a second with an interactive p99 of 1 s,
how far is the everyday mix from 50 and 2 s, and what limits each now? 64 machines are the fewest that make two cells.

## A run that gave nothing

The first try cost 12 core-hours and has no figures. Jobs' processes do not inherit `LD_LIBRARY_PATH`, so none could start; the libraries must be in a `lib/` beside `bin/`, as in the tarball. My trial on three machines had shown only that
the scripts ended, and I had not read its report. The nodes' logs then grew past what could be fetched, and I gave the machines back without looking at the fetch. Run one job and read its answer before any plan, and fetch before giving back.

## The runs

80 million records, TLS, default settings, 40 in flight, 16,000 records a second. Both builds ran on the same machines, the new one (dad97ad3) first, each on a table just loaded. Each figure is one phase of 20 or 30 s, and the builds did not alternate.
Jobs a second, and the interactive p99 in seconds:

| | b98f5f5f | p99 | dad97ad3 | p99 |
|---|--:|--:|--:|--:|
| fixed mix, all 11, 300 users | 16.2, 13.8 | 10.3, 11.5 | **62.0, 59.5** | **1.90, 1.92** |
| the same, one user | 48.2 | 4.2 | 84.2 | 1.35 |
| without `account_rank`, 300 users | 16.4 | 9.8 | 73.0 | 1.15 |
| everyday mix of `batch3` and `batch4`, 300 users | 3.9 | over 30 | 4.5 | over 30 |
| the same, one user | 5.6 | over 30 | 6.4 | over 30 |

No job of the fixed mix failed, and 22 of the new build's answers were checked and exact. The everyday mix's answers were not checked at this size. Its timeout was 30 s, which 15 of 373 jobs passed on the old build, and **24 of 407 on the new**.
Its interactive median went from 5.8 s to 3.3. It is a heavier mix than the unseen one that gave 8 a second with 40 users, so the two are not comparable.

## What limits each now

**The fixed mix** misses 100 and 1 s. 300 users keep 72% of one user's rate, against 31% before and a goal of 90. One node's profile, with all 11 jobs:

| share of the core | % |
|---|--:|
| idle | 33 (the mean node: 20) |
| compiled loops | 10 |
| the workers' own code: decoding, deltas, folds; 2 of it restores pages between users | 18 |
| checksums in workers | 7 |
| the kernel in workers; 3 of it finds written pages for a reset | 9 |
| the node | 13 |
| the network's tunnel and the rest | 10 |

- The leader and the relays are at 89 to 100% while others idle, and each round waits for its slowest holder. The leader still takes shares of scans.
- A node sends 21 recalls a second. That is about a tenth of its orders.
- I first blamed resets for the checksums. That was wrong: a block is checked at every read, for one user too, and the check is what first loads it into the cache.
- `account_rank` is 2% of the jobs, and takes the p99 from 1.15 s to 1.9.

**The everyday mix** hardly moved, as expected: it is bound by plans and state, not by users or the queue. The node's process, which deals and sorts shuffled rows, takes 39% of a core, more than the workers' 36, and each node sends 10 MB/s.
Fresh pages are 6% of the core. The jobs that timed out were mostly `weight_of_evidence`, `growth_accounting`, `fit_standard_scaler`, `dense_core` and `league_table`. [Lazy collections](lazy-collections.md),
[hash buckets](hash-buckets.md) and [flat state](flat-state.md) have the designs.

**Leads, not traced.** With no fault, four jobs (two on the old build) lost time to attempts that failed, and nodes sent 47 pings a second: a node that is busy with a shuffle seems to be taken for a silent one.
On both builds, writes in the first phase of a run waited up to 4 s on the fixed mix's table and 12 s on the other. The clients were still making their 300 users then, so it may be theirs.

## The same two builds on one quiet machine

16 cores of an AMD EPYC, 3 nodes, 20 million records, 300 users, 40 in flight, seed 1. Three runs each, in turn, with the new build's scripts and each build's own client.

| | b98f5f5f | dad97ad3 |
|---|--:|--:|
| fixed mix, 4,000 records written a second: jobs a second | 47.9, 38.4, 46.5 | 118.5, 108.0, 114.1 |
| its interactive p99, s | 2.95, 3.54, 2.89 | 0.83, 0.98, 0.82 |
| its p99 for a few accounts, s | 0.57, 0.60, 0.63 | **0.72, 0.83, 0.76** |
| `batch4`'s everyday mix: jobs a second | 11.3, 11.1, 10.7 | 11.3, 10.7, 11.0 |
| its interactive p99, s | 39.8, 41.9, 43.6 | 25.9, 27.1, 30.3 |
| its interactive median, s | 1.30, 1.60, 1.50 | **1.49, 1.67, 1.71** |

All 66 checked answers of the fixed mix were exact; the everyday mix's were not checked in these runs. On 300,000 records, each of the 246 jobs of the four tuning batches gave CPython's answer.

Walks from a few accounts got a quarter slower, at 2.5 times the load, and the everyday median a tenth. My guess is the [one order across users](order-across-users.md), which favours old jobs over short ones; it was not isolated.
The everyday rate did not move although shuffles got cheaper alone. I did not find out why; a few jobs of 20 s or more take most of the cores in a run of 30 s.

## The second question

Relays, recipes, ranks, flat rows and the hashed exchange were each measured by processor time on one busy machine, where a byte costs nothing and no round waits for a far queue. Nodes' [speeds no longer drift](backlogs-by-the-clock.md).
What do the fixed and everyday mixes now do on two cells, what does `batch5` score at first sight, and which jobs set its p99?

The build was 575893ca, with the same settings on other machines. The older builds were not run beside it, and machines differ by a third from one borrowing to the next.

| | dad97ad3 | p99 | 575893ca | p99 |
|---|--:|--:|--:|--:|
| fixed mix, all 11, 300 users | 62.0, 59.5 | 1.90, 1.92 | 79.8, 85.2 | 1.01, 0.87 |
| the same, one user | 84.2 | 1.35 | 105.5 | 0.77 |
| without `account_rank` | 73.0 | 1.15 | 96.0 | 0.82 |
| everyday mix of `batch3` and `batch4` | 4.5 | over 30 | 14.7 | 17.4 |
| **everyday mix of `batch5`, at first sight** | | | **34.1** | **9.2** |

Writes beside the fixed mix got **worse**: a p99 of 151 and 97 ms, from 82 and 76. Nodes are now 96% busy, from 80 to 88.

| what sets the p99 | median, s | rounds | lead |
|---|--:|--:|---|
| `batch4.fit_standard_scaler` | 17.5 | 6 | its relay is cheap in processor time, but presumably waits in each holder's queue in turn. That would grow with the cluster |
| `merchants_with_many_faces`, `merchant_underwriting_features`, `reissue_candidates`, `probe_then_cash_out` | 9 to 13 | 3 to 6 | state by merchant or card |
| `batch5.merchant_reserve_candidates`, `point_of_compromise`, `revenue_concentration` | 5 to 8 | 5 to 9 | not looked into |
| `batch5.sample_for_labelling` | 7.9 | 36 | not looked into |

Under `batch5`, one node's core went 53% to workers and 25% to the node. A node sent 217 deliveries and their answers a second, of 10 kB on average, which is far from large messages and over half of all that it sent.
1,250 workers were replaced in 40 s, against 258 in 20 s under the fixed mix of the first run.

### `batch5` on one quiet machine

16 cores, 3 nodes, 20 million records, 300 users, 40 in flight, no writes, 25 s. The builds took turns, and answers were not checked. Jobs a second, and the interactive p99 in seconds:

| mix | b98f5f5f | 575893ca | DuckDB |
|---|---|---|---|
| everyday | 44.4, 35.4, 38.5; 8.9, 6.9, 7.6 | 71.8, 61.9, 61.4; 1.8, 2.6, 2.9 | 60.9, 64.3, 63.5; 3.9, 4.3, 3.9 |
| incident | | 70.5; 2.3 | 65.8; 5.7 |
| month end | | 44.7; 2.5 | 60.1; 4.2 |

Alone, its jobs run at 0.45 times DuckDB's speed, and 23 of 59 are over 3 times slower. Yet the three mixes take 14.9, 13.1 and 24.6 ns a record against its 15.5, 15.5 and 16.2. So a job alone leaves most cores idle.

### What the merged work broke

Each part had passed the tests near it. The whole set of cluster tests then showed:

- **A returned `a - b` of two large sets ran out of memory** where it used to get a page file, once the operator waited as a formula. The cause was not found. Formulas are now only for the sets of one dict (promise-73), which gives up the gain of `app_and_web_overlap`.
  The generator's test no longer asks for the other kind. The figures above are from before that.
- The guard on NumPy's clock replaced `time` for the node too, and so hid the tests' wrong clocks. It now calls the next definition.
- A test's sorted rows packed so small that they needed no descriptor, so its fault never came. It now sorts scattered numbers.

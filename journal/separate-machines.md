# The first runs on separate machines

Everything before had run in the simulator, or as processes on one machine. These runs were on one-core
virtual machines whose traffic goes through tunnels, and whose speeds differ by a factor of two. Current
figures are in [those before 0.4](machines-before-0-4.md) and [checking](runs-of-0-4.md#the-history-checker).

## A power cut that the cluster did not come back from

The first history run, on 32 machines, lost most of its nodes after about six minutes and stayed so for the
other twelve. The log was healthy all along. Its five members had been replaced, one fault at a time,
by nodes that were not seeds. Then every machine lost power. A restarted node knows only its seeds, and the restarted
seeds knew only each other, so 25 nodes never found the log. Restarting one seed with a member as a
further seed healed the cluster, and the record showed no lost write or wrong answer.

Neither the simulator nor `chunkwise up` had met it; the simulator gave each node every other as a seed.

| option | why or why not |
|---|---|
| each node saves the members that it last knew | only reasoned about. It needs a file, and fails for a node that was away while the log moved |
| the leader calls out to its seeds, and to 16 silent nodes a heartbeat | chosen: no state, and it also reaches a node with an empty disk |

The same run found four errors of `get` that named a table but no range. They now name it.

## Bottlenecks, in the order met

Each row is one run of the mix with 40 in flight and 1.25 million records a node, as jobs a second with
few writes / at the full write rate. Other work went into the builds between runs too.

| run | nodes | jobs/s | what the counters showed |
|---|--:|--:|---|
| all 11 jobs | 30 | 12 / 9 | `account_rank` took 25 s, and each node sent 8 MB/s of results |
| without `account_rank` | 30 | 55 / 36 | half of all messages asked for progress; the busiest machine was at 100% and the idlest at 52% |
| after 1 and 2 | 30 | 72 / 42 | the busiest still at 100%, the mean at 79% |
| the same, larger, with 5 | 77 | 22 / 2.5 | results of 6 to 12 MB/s a node; nodes taken for silent 7,000 times in 40 s |
| after 3 and 4 | 62 | 70 / 42 | the five seeds took most requests, and the leader was one |
| after 5 was mended | 107 | 40 / 22 | relays at 98%; half of all messages regrouped two jobs' small results |
| after 6 and 7 | 77 | 67 / 44 | relays at 86%, other nodes at 68% |
| the same | 30 | 85 / 57 | the busiest at 92%, the mean at 76% |

1. **Progress.** A running job asked every node how far it was, four times a second, so 40 jobs cost
   each node 235 messages a second. It now asks once a second, from its second second.
2. **Slow machines.** A head believed a quarter of each holder's reported backlog, and let that decay
   within a second. So it sent a slow node either nothing or a full share. It now also learns a lasting
   handicap from who answers last, and the backlog only trims it. I considered having holders report their speed; that
   would miss a relay's duties, which are spent outside pieces.
3. **Repeated holder sets.** Handicaps helped less than I expected. The greedy choice of a cell's 30 sets
   made only 14.5 different ones, mostly disjoint, so work could not leave a slow triple. In a model with
   random speeds and two busy nodes, the best plan used 76% of the cell (45% at worst). Preferring new
   partners gives 30 sets and 99.8%. The price is twice as many triples whose loss takes a range. It also
   left the balancer stuck at 1.28 times the mean in one test, since light partners hid a heavy node; a node 15% above the mean now takes
   any move that helps.
4. **Float sums.** My first guess was that small pieces fell under the threshold for summarising. Receipts
   refuted it: the same job with the same parameters took 3.8 s in one round and then 0.2 s in two, in as many pieces.
   The "one round" was the fall-back that lists every addend. If a piece of the second round is cut
   differently, as by a hedge, a third round is needed, and its guesses left out the pieces that had already become
   runs. The check caught every such guess, so no answer was wrong. The chance grows with the number of
   pieces, and the fall-back's traffic caused more hedges.
5. **Clients.** Taking the nodes in turn, 300 clients opened a TLS connection for nearly every job: 15 ms
   of each wait. A client now keeps to the nodes that have answered it. My first version counted the
   node that it had asked for the list of nodes, so all clients settled on the seeds.
6. **Relays.** Rounds were spaced by 250 µs a message, about what one seems to cost on these machines, so a relay
   could fill its core and its cell lagged. Large cells now wait 1 ms for each node. In the simulator that took a
   relay from 3,350 messages a second to 1,380. It costs lookups: their time outside passes at peak went from 35 ms to 69.
7. **Regrouping.** With a fixed `hold_above`, `most_declined_merchants` and `velocity` regrouped across all 107 nodes. It now grows with the cluster.
   6 and 7 were measured together, and on fewer nodes, so I do not know each one's share.

A burst of writes left relays behind and stalled all jobs, since writers felt no lag; [delivery](delivery.md#writers-felt-no-lag) has what came of that. Not mended: more than a third of the throughput
goes when writes run, which I did not trace beyond a profile that showed splicing of recent writes.

## From the simulator

Heads were drawn afresh for each job, which in time connects every node to every other. A node now uses
the head with its own place in each cell. Connections close after three idle minutes, with a goodbye from
each side, because an abrupt close would fail the calls that cross it and mark a healthy peer as silent.

One alarm was my own: jobs took seconds at 128 simulated nodes, because the fault simulation makes 40% of
nodes slow on purpose.

## Checking answers at full size

CPython takes about 350 ns a record with decoding, which at 1.25 billion records is over seven minutes a pass
(arithmetic, not measured). So `exact_answers` repeats the 11 jobs as sequential C++ over the generator's pages, with every
version of every record marked by the snapshots that hold it. All checked jobs share each page. A test compares it with CPython.

## Getting machines

A start of 33 machines was refused. Starting three and adding the rest worked, though a tenth to a fifth of each
addition failed to start, as did most replacements. That is why the sizes run from 30 to 107, and why the run of 1,000 came [later](thousand-machines.md).

## The wide set on 128 machines

The first run of the wide set on separate machines, with the build of `17a289e`: 128 one-core nodes, default settings, 160 million payments, 32,000 records
written a second, and the `tuning` batch only. [The record before 0.4](machines-before-0-4.md) has the table. The everyday mix did 5.3 jobs a second against a target of 50.

The order was: six jobs for checking, each job alone (200 s), 40 s of 10 arrivals a second, five idle minutes, then 30 s of the everyday mix and straight on 30 s of
month-end, both with 40 in flight. Writes grew the table by about 6%. Thirty seconds is short for jobs this slow, and month-end began with everyday jobs still running, so both rates are rough.
Writes stopped when a plan ended, so the last jobs finished without them.

**Alone,** 71 of 81 small-state jobs and 19 of 45 large-state ones took under a second.

| jobs | seconds |
|---|--:|
| `refunds_without_purchase` and `spend_jump_against_own_median`, both labelled small state | over 10 |
| `common_point_of_purchase`, `three_party_cycles`, `cards_exposed_in_breach`, `merchant_target_encoding`, `likely_subscriptions` | over 10 |
| `account_pagerank`, `new_device_big_transfer`, `rolling_limit_impact`, `labelling_sample` | 9.7, 9.2, 7.5, 6.7 |
| `churn_by_country`, `card_testing`, `merchant_settlement`, `invoices_paid_by_several`, `devices_tainted_by_fraud` | 4.2 to 4.8 |

These 16 took 126 of the 200 s. Six of the seven that timed out reported 38 to 107 ns a record. That is at most 0.14 s of each core for a pass, so their time is
presumably in exchanges, repeated rounds or the driver. I did not profile them.

**In the mixes,** small-state jobs spent no time queued or compiling. Their passes were slow: 4 s on average with 40 in flight, against 0.6 alone.

| a data node, mean | CPU | in job code | in the node | sent, MB/s |
|---|--:|--:|--:|--:|
| everyday, 10 arrivals a second | 85% | 32 | 19 | 4.4 |
| everyday, 40 in flight | 79% | 26 | 19 | 6.0 |

So job code gets under a third of each core, and about as much goes to tunnels and the kernel. A real network would give some of that back, but not a factor of ten.
The first thing to find is which jobs send those bytes. No node's own memory was above 450 MB at the ends of those phases.

**Failures.** All 53 came at the job's timeout. `new_device_big_transfer` (10) and `rolling_limit_impact` (5) led at 10 arrivals a second. Two messages mislead, and are not mended:

- In 15 of them the message names a shorter timeout than the job was given, such as "its timeout of 3.84 s" after 10 s, or 1.99 s after 60. Twelve were in runs with no fault.
  It looks like the time that was left for a second attempt; I did not find why those jobs began again.
- `cards_exposed_in_breach`, alone, ended as `Unavailable` ("range 694 … could not be read before the timeout"), although every node was up.

**Checking.** CPython took 2.5 minutes on six cores for `headline_kpis`, `decline_reasons`, `ticket_size_histogram`, `fee_revenue`, `fraud_bps_by_category` and `velocity_breaches`. All six were exact.

**The fixed mix,** on a fresh cluster on the same machines, after 15 s of warming up, in jobs a second with 40 in flight:

| | before a program went to each peer only once | this build |
|---|--:|--:|
| no writes | 63 | 84 |
| full writes | 39 to 55 | 66 |
| full writes, all 11 jobs | 37 | 34 |

That does not isolate the change. The earlier run was on other machines, with a table a fifth larger and minutes of writes behind it, and this one did not last until ranges were rewritten.
With all 11 jobs it is worse: the interactive p99 went from 2.2 s to 2.8, and the writes' from 138 ms to 440.

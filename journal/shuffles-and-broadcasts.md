# Shuffles, broadcasts and lost nodes on many machines

**Problem.** On 128 one-core machines a job with large state sent up to 250,000 messages, a lookup table left the driver's node once for each node of its cell, and a lost node cost the whole job.
There a message and its reply cost about what 25 kB do, and the whole cluster moves 1 to 2 GB a second.

Figures are of those machines, with 160 million payments and 32,000 more a second. **Each is one run**, and the machines' speeds differ by up to two times. "Before" is `4de5d71`.

## One step, few messages

A gather had three steps, each with a barrier, and sent one message for each wave and owner: about 8 kB. Now:

- A run's name carries a few of its keys, so no node is asked for a sample.
- Rows wait in an outbox until an owner's make a large message.
- In a cluster of up to five cells they go straight to their owners. The rule that a node talks only to its cell and its counterparts had doubled the bytes.
- A table has only so many owners that each message is worth sending.
- A side is cut to the keys that its reader joins, and fetched from its owner directly.

Those went in together, as did the swarm below.

| alone | s before | after | MB before | after | messages before | after |
|---|--:|--:|--:|--:|--:|--:|
| `card_testing` | 6.6 | 2.7 | 4,782 | 2,550 | 236,000 | 30,000 |
| `top_merchants` | 3.4 | 1.4 | 1,198 | 690 | 59,000 | 26,000 |
| `reciprocal_pairs` | 3.6 | 2.2 | 2,005 | 1,610 | 46,000 | 33,000 |
| `pass_through_accounts`, later without writes | 3.0 | 2.1 to 2.5 | 1,343 | 1,220 | 121,000 | 31,000 |
| `account_pagerank`, with every table backed up | 11.1 | 7.7 | 5,346 | 3,200 | 232,000 | 155,000 |
| `cards_exposed_in_breach` | 14.9 | 5.1 | 1,954 | 530 | 17,000 | 10,000 |
| `merchant_target_encoding` | 11.7 | 4.2 | | 840 | | 67,000 |

**A cost of going straight:** the first large shuffle after three idle minutes opens 6,500 connections. It took `pass_through_accounts` 3.7 and 4.7 s, and 378 pings went unanswered.

**Compressing rows** halved the bytes, together with a denser packing that came at the same time: `top_merchants` from 682 to 362 MB, and `reciprocal_pairs` from 1,600 to 890. Alone they took as long as before, 1.2 and 2.0 s.
The guess was that the network's total rate set a shuffle's time. But a node is a quarter busy during one, so it more likely waits for the slowest of 13,000 messages. Compression stays because bytes are what the mixes share,
though no mix was run without it. In the everyday mix a delivery now has only 25 kB, so fewer owners or more forwarding may pay. That was not tried.

**Thin tables move.** `account_rank` copied 1.4 million records and left them on 115 nodes, so each turn had a round and a shuffle from all of them. With under 1 MiB a node, a table now goes to one node for each 2 MiB.
That took the job from 10,500 messages to 7,600. The price is fewer cores for a dear loop over such a table: one of `merchant_settlement`, which runs in CPython, went from 1.4 s to 1.7 and 2.4.

**On 1,000 simulated nodes**, three shuffles took 2.41 s at first, on 47 owners whose cells did all the forwarding. A writer sends one message to a cell, not to an owner, so there a table gets an owner for each 2 MiB: 1.77 s.
Each order also carried 32 kB of the broadcast for the sake of merges, which need some tens of bytes: 1.66 s. On 32 nodes it is 0.35.

## Broadcasts

| option | for each node | why not |
|---|---|---|
| a binary tree | inner nodes take one copy and send two, and five levels deep | on one core, sending and receiving add up |
| a chain | one copy each way | 32 deep, and one slow node holds up the rest |
| **a mirror for each slice in each cell** (kept) | one copy each way, three deep | |
| workers read the held table's own segments | nothing passes through the driver | both engines would need a dict over columns. With few owners, paging 366,000 entries through the driver takes 0.35 s |

Slices are compressed once, to a third. Probing a sent dict in place of decoding it took the last pass of `merchant_target_encoding` from 38 core-seconds to 22, and from 1.8 s to 1.2.

## A lost node

| option | cost while nothing fails | cost of a loss |
|---|---|---|
| start again | none | the job so far |
| run the lost pieces again, from their lineage | all earlier tables must be kept | each earlier stage's share, in turn, which takes as long as the job did. A piece must also give the same rows on another replica, and portions are cut where its blocks are |
| two copies of every table | every byte twice | a round |
| **retain dealt runs, and back up only what an owner wrote itself** (kept) | memory, and one row in as many as there are writers; but all of a table that stays in place | a sort on one node, and a round or a pass |

**Wrong guesses.**

- That backups are cheap enough for every table of a long job. They were half of `account_pagerank`'s bytes, since each turn's edges stay in place, and they took `common_point_of_purchase` seconds
  for one merchant's set. A table is now backed up only if that is under a tenth of the work at stake, and for a pass's own tables only that pass is.
- That a job with backups can give up on a silent node after 0.2 s. A hot key's owner, with 512 kB on its way from each of 115 writers, answers no ping for longer than that, and the job started three times.
  The patience is as before, about 10 MiB may be on its way to one node, and any reply counts as a sign of life.
- That a node which has just restarted can say what it has lost. It knew neither its own name nor its peers, and so blamed nobody, or a sound node. The simulator found both.

**A wrong answer on the way.** The test of probed dicts looked one up with a member of an enum of strs. That was right when the dict was sent, and missed when it was joined, where only numbers were
thought to equal a key of another type.

**On the machines**, three kills under three long jobs still started a job again five times. Which of the reasons applied was not recorded: a table whose backup was too dear, a loss just as a pass ended, or a second loss
for one table. The first cold shuffle also had one sound node taken for lost, which cost a pass.

## Not built

- **Backing up again** after a loss, so a table outlives only one.
- **Hedging a slow owner.** Its rows have no sorted second copy, so a hedge would be a shuffle and a sort, which take about as long as the round.
- **Combining in forwarders.** A node's 175,000 partial counts in `merchant_target_encoding` are for some 120,000 merchants, by estimate, and up to five cells there are no forwarders for large tables.

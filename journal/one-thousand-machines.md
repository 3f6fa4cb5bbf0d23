# 300 users on 1,000 machines

## The first question

[320 machines](two-hundred-machines.md) left one fall unexplained, and no smaller cluster can show how long a round waits for the slowest of 1,000 busy queues, or whether the log takes 250,000 records a second with default settings.
What sets the rate and the p99 of both mixes at that size, and what do faults add? A throwaway build traces each round, and turns all that long jobs added on and off between phases, so that the same machines show whether that was the fall.

The request for 1,000 machines was refused: no more than 500 were to be had. So the question goes to 498 nodes and two machines for clients, with the same records and writes for each node.

### What 498 machines showed

Build 0b2e3b2f, 622 million records, 124,500 more a second, 300 users and 40 in flight. All nodes joined in 5 s, and two tables were loaded in two minutes. Each figure is one phase of 15 to 25 s.

| | jobs a second | interactive p99, s | nodes busy | of that, in pieces |
|---|--:|--:|--:|--:|
| fixed mix without `account_rank` | 84.0 | 1.00 | 91% | 42% |
| `batch5`'s everyday mix, long jobs' guards off | 25.8 | 12.1 | 62% | 24% |
| on | 22.6 | 17.6 | 63% | 25% |
| off again | 16.2 | over 20 | 64% | 24% |

**So checkpoints were not the fall**, as I had guessed. The rate sank with time whatever was on. The mean job costs a node's workers 8 ms, which would allow about 50 a second. These held it back:

- **Four jobs in sixty ran into their timeout**, and came to fill most of the 40 places. One sent every node a set of many megabytes, which each piece decoded again. One took up to 196 rounds.
- **One cell was 86% busy and the others 52 to 74.** A scratch table's owners filled whole cells. All three copies of a range are in one cell, so no scan could go round them, and a scan of 5 ms took 1.5 s.
- **One relay was last in a fifth of the slow rounds.** Its workers got an eighth of its core, so heads rightly gave it nothing. But when the other two holders of a range were late and were recalled, it was the only one that was not late, and got all their work.
- On such a node a share of 2 ms waited a second behind older long jobs. That order is right on one machine, where every queue is as long. Here the other 497 nodes stood idle meanwhile.
- The balancer copied 15% of the data in the four minutes after the load, at a third of a core on each node that took part.

## The second question

Owners now go across cells, and there are five ways to keep one queue from holding up every round. Which of them gain, each by itself? A phase's p99 rests on a few jobs, so eight switches are set in the sixteen phases of a fractional factorial design, and each job's wait is compared with its own mean.

### None of the five gained

Two designs ran one after the other on 498 other machines, with phases of 20 and 15 s. The four jobs that timed out were left out, and answers were not checked. Each figure is the ratio of the geometric means of eight phases with the change and eight without.
A phase's rate varies by about 15%, so a ratio within 8% of 1 means nothing, and for the p99 within 15%.

| change | rate, first | second | p99, first | second |
|---|--:|--:|--:|--:|
| a short share runs beside a long job's piece | 1.04 | 0.93 | 1.03 | 1.21 |
| a short share that has waited elsewhere passes the queue | 0.92 | 0.92 | 1.05 | 1.03 |
| a late holder may be asked again, if the others are further behind | 0.90 | 0.87 | 0.99 | 1.07 |
| a share is recalled again when the round's time has doubled | 0.89 | | 1.33 | |
| relays read nothing | 0.84 | | 1.08 | |
| **owners go across cells** | 1.05 | 1.06 | 0.93 | 0.87 |
| a busy cell never uses few holders | 0.76 | | 1.25 | |
| it does so for rounds four times as long | | 1.01 | | 1.05 |
| a holder is late at 2.2 times the usual, not 1.35 | | 1.04 | | 0.91 |
| a job's work so far does not delay its pieces | | 0.88 | | 1.22 |
| the node's threads for jobs run at nice 3, and then 7 | 0.97 | 0.98 | 1.16 | 1.18 |

The first design was shuffled at random, and that was a mistake. Its rate fell from 32 to 24 after four minutes of writes, and six of the eight phases without few holders came after that. So did five without relays.
The second was ordered so that no change went with time. The rate had by then come back to 34, twelve minutes into the writes.

In the simulator the first change took the slowest scan beside a busy range from 420 ms to 22, and I was sure of it. On machines it only moves the wait to the long jobs, and they are the p99.
All five are in the commit "Try five ways to keep one slow queue from holding up every round", and were removed by the next but one.

With owners across cells, nodes are 80% busy, and no order can help much. At 43 jobs a second, each costs a node 19 ms:

| | ms |
|---|--:|
| workers and drivers | 8.8 |
| the node: dealing rows, deltas, its event loop | 4.9 |
| the tunnel, and time taken by the host | 5.0 |

Shuffles send 87 kB of a node's 100 for each job. The p99 is five jobs that take 2 to 4 s even alone, in three to twenty rounds and shuffles, each of which waits 0.5 to 1.5 s for its last node.
The last cell had 18 nodes but as many owners as the others, and was 92% busy.

## The third question

What does the final build score on `batch6`, which nobody has read, and on the fixed mix? What do a data node, a relay and the leader add when each is killed, paused and cut off at peak? Are the answers and the history right meanwhile?
Afterwards, 64 machines compare this build with release 0.3 on the same batch, and 12 run a table that is larger than their memory.

### The score

1,000 machines were refused again, so it ran on 498 others. [The record of 0.4](figures-of-0-4-and-0-5.md#separate-machines) has the figures. `batch6` ran at 27 to 29 jobs a second with a p99 of 7 to 9 s, and none of its 4,061 jobs failed.
Its mean job costs a node's workers 13 ms, where `batch5`'s cost 8 or 9. No job stands out: the worst had 4% of all the waiting.

**Writes were much worse than in the earlier runs**, whose p99 was mostly 0.1 to 0.3 s. The fixed mix without `account_rank` also fell from 84 jobs a second to 68, though with it the rate was level. Under that mix the leader withheld credit, which it had not done before.
Both relays of one cell were 85 and 92% busy with only ten jobs a second, and one of them made 640 offers a second. A late relay now still gets its cell's chunks, and so cannot shed that work. The second run had that change too, with no such trouble.
So I take the cause to be two slow machines in one cell, but **a regression is not ruled out**. Giving such chunks to another cell's relay, or choosing relays by their speed, has not been tried.

The comparison with 0.3 on 64 machines ran, but its figures are lost: the clients' logs were too large to copy, and I gave the machines back before I saw that.

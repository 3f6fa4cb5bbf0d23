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

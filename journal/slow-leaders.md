# A slow leader resigns

**Problem.** A leader on a link of 256 kbit/s kept its post, as its heartbeats still arrived. On five real nodes writes fell from 32 a second to one, and waited 4.3 s at the median
([hang-1033](bugs/hang-1033-a-leader-on-a-slow-link.md)). A leader handed over only if its own timers fired late, since from where it stands a slow link of its own looks like slow followers.

## Who can tell

| option | verdict |
|---|---|
| the leader hands over whenever commits are slow | every burst and every starved machine would move the post. Not built |
| followers shorten their election timeout, or ignore a slow leader | they cannot time a one-way message, and entries that keep coming reset their ballots. Not built |
| all voters ping each other all the time | about 130 messages a second at rest among five, by arithmetic. Not built |
| **the leader says that it is slow, and only then do followers time their round trips to each other** | chosen. It costs two bytes in each message of the leader's, and nothing more until then |

Each member has one figure, its *slowness*: the worst of its timers' lateness over 12 ms, a round trip to a majority over 60 ms, and a write over 500 ms. That replaces the comparison of timers.
A leader above 1 counts time against itself only while a majority of the voters report a fifth of its figure or less, and takes it off again otherwise. The count runs faster the slower it is, up to four times:
2 s for one that is just slow, as before, and 0.5 s at least. A moving mean of round trips would outlast a stall of the whole network, after which the followers would find each other quick; so the figure is the round under way, or the last.

## How it goes

A planned hand-over waits until everything has committed, and gives up after 0.5 s. That is two crossings of the very link that is slow. So a slow leader sends its heir the order and steps down at once.
Its entries are ahead of the order on the same connection. If the heir lacks some all the same, it loses, and an ordinary election follows. Commands in flight are sent again, as after any election.

Each member used to double its own patience, for ever, so five members could pass the post round five times at each length. Now the count of doublings travels with the leader's messages,
and falls by one for every 10 s in which a leader is prompt.

## Figures

`log_test`, simulated, the worst write of 20 seeds each:

| the leader | worst write | elections |
|---|--:|--:|
| has 120 ms of delay each way | 1.02 s | 1 |
| has a link of 14 kB/s | 0.77 s | 1 |
| runs every turn 70 ms late | 0.35 s | 1 |
| takes 1 to 2 s for each disk operation | 0.009 s | 1 |
| is no slower than most, or two of five are down | | 0 in 30 s |

On five real nodes, with the link of 256 kbit/s for 40 s (one run each, on a busy machine), the leader changed once:

| | writes a second | median | worst |
|---|--:|--:|--:|
| before | 1.0 | 4.3 s | 12.5 s |
| after | 23, from 28 without the fault | 0.01 s | 2.2 s |

The worst is just over the target of 2 s. Those writers used all five nodes, the slow one too; writes through the other four waited at most 1.3 s.

Another developer (a model) tried 1 Mbit/s with a long queue. The leader kept its post there, and every wait was 0.12 s in place of 0.01.

**A slow disk never held commits up**, since the followers are a majority without it. I had expected it to. It counts all the same, with a high threshold, because such a leader leaves the log no member to spare.

## The rules as of 0.6

A leader is **slow** while its timers are 12 ms late on average, a round trip to a majority takes 60 ms, or a write to its disk 500 ms. It then has its followers time their round trips to each other.
If most voters are five times quicker, it resigns in favour of one of them, after 0.5 to 2 s: the slower, the sooner. Each successor waits twice as long, in case leading is what slows a node, until leaders have been prompt for a while.

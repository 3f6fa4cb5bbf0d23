# Two timed tests that failed when the random draws moved

Saving the log's state on another thread and dealing keys in a fixed order each passed `jobs_test`, and together they failed two of its tests. Both changes alter the simulator's draws. No limit or seed was changed.

## A long job that is cut off

`EachFault.CostsAJobOfHalfAMinuteUnderHalfOfItsTime` took 1.59 times as long, against a limit of 1.5. Fourteen other seeds took 1.20 to 1.40.
A trace showed 4 s in which nothing ran. An order had been lost in a cut of a second, and its sender asks after 2 s and waits 2 s more. It now asks as soon as a silent node answers again, and waits 0.2 s
unless a large message is moving. That seed takes 1.43, and the others are as they were.

## A node at a third of its speed

`Scheduling.ANodeThatFallsBehindGivesItsSharesBackUnstarted` wants the slowest of 27 jobs within 1.5 times the usual, on four seeds. One took 1.54. In its trace, a sound node with a long queue gave its share back,
and some of the keys then had nowhere to go but the slow node. Each row is seeds 181 to 280.

| | median | over 1.5 | worst | that seed |
|---|--:|--:|--:|--:|
| as it was | 1.21 | 4 | 1.71 | 1.54 |
| no fixed order | 1.25 | 1 or 2 | 1.53 | 1.35 |
| **the fixed order only while backlogs differ by less than a share** | 1.25 | 3 to 5 | 1.60 | 1.20 |
| a node that has given back may be asked again | 1.29 | 6 | 1.62 | 1.40 |
| only if the other holders are far behind it | 1.22 | 4 | 1.71 | 1.54 |
| no recall if some keys have no better holder | 1.24 | 5 | 1.63 | 1.10 |
| what is asked again can be recalled once more | 1.23 | 7 to 9 | 1.71 | 1.11 |

**None of these is a cure.** The third was kept because under such load it plans as 0.5 did, and a lightly loaded cell still reads one copy. It passes by the draw, as the test always has:
about one seed in 25 is over the limit, so about one change of the draws in seven will fail it. The tail has further causes, which were not traced.

# Pacing a table that outruns one range

## The problem

Eight writers streamed 600-byte records with rising keys into nine nodes on four cores. Only the last range's holders had work, so the cell's median node was never behind and no credit was withheld.
Those three fell further and further behind. A node follows the log as a whole, so all their tables did, and they never heard of the range that they were asked to split. All six jobs timed out after 15 s, on that table and on another.

## Options

| design | verdict |
|---|---|
| the cluster's window follows the slowest range | one table, or two slow nodes of a set, would slow everybody's writes |
| a window for every table, always | chunks mix tables, so every write would need a call of its own |
| a flag in heartbeats that stops a table | on and off with half a second's delay, so the lag would swing by seconds |
| **a table gets a window of its own while it has a backlog** | chosen. It is the same `CreditWindow`, and a write waits before it joins a chunk, so it holds up no other |

Only the last was built.

- A range is as far as its middle holder, so one slow or dead node holds back nothing.
- A table is paced only once one node lacks 1 MiB of it, counting a chunk's bytes equally among the ranges that it touches. Scattered writes on a large cluster bring a set 156 kB a second, so a moment's delay there paces nothing.
- The leader looks only at the ranges of nodes that are behind, and pauses in proportion to that work.

## Figures

One run each on a busy machine, so the rates say little. Jobs read 1,000 records at 20, 40 and 60 s.

| | records a second | jobs on the table, s | on another, s |
|---|--:|--:|--:|
| 0.3, rising keys | 320,000 acknowledged, and a job after the last write took 47 s | all timed out | all timed out |
| paced, rising keys | 166,000 | 0.6, 1.3, 3.3 | 0.5, 0.7, 0.6 |
| paced, scattered keys and no presplit | 180,000 | 0.9, 0.5, 1.0 | 0.8, 0.3, 0.3 |
| with the steps below and newer storage, rising | 226,000 | 3.0, 0.8, 1.7 | 0.8, 0.2, 0.2 |
| the same, scattered | 290,000 | 0.5, 0.2, 0.9 | 1.9, 0.6, 0.3 |

In `tests/ingest/pacing_test.cpp`, reads wait up to 3.2 s for what was let in before the lag showed, and then under 0.9 s. With pacing taken out of an earlier form of that test they waited 11 and 15 s.

## A wrong guess

That test first read on a holder that also had a second table, and its wait crept up to 2 s. I blamed the window, which opens to 24 MiB again after two quiet seconds, and made a table that has been refused open by steps.
That changed nothing there: the node was simply the slowest of the three, which nobody waits for. The steps stay, as they bound what a slow range is sent at once, but their gain is not measured by itself.

## What is left

Rising keys still go to one set at a time, so they are slowed rather than spread. At that rate the last range splits but seldom moves, and copies are slower than the writes: the fullest node ended with 62 replicas and the emptiest with 2, and in the later run 64 and 29.
A holder that is still catching up with a range just moved to it counts as far as its node is.

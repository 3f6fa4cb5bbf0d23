# Getting writes from intake chunks to replicas

## Pull, by keys

The starting design had each chunk name the cells it touches, and two relays a cell pushing to nodes.
I changed both before writing code, on reasoning alone.

- A list of cells comes from the intake node's layout, which may be stale, and a stale list loses a
  write. A chunk names its key bounds instead, which no move can falsify. A pull names keys too, and
  the relay answers only if its cached round covers them. Removing that one check is a planted bug.
- With a long poll, the node's own position is the only state. Back-pressure, catch-up and fail-over
  need no code of their own, and a relay works only while somebody pulls, so a standby costs nothing.

Replicas do not replay layout changes either. The host compares its disk with the layout and fixes the
difference, so an old disk, an empty one and an ordinary split are one path.

## 250,000 records a second

`bench/writes.py`: 5 nodes, 4 million records of 625 bytes, 24 s of writes spread over all keys, no
jobs. The machine had 32 cores and a load of 25 to 45 from other work, and each figure is one run, so
only large differences mean anything. Waits count from when a batch was due.

| change | records a second | p50 / p99 of acknowledgements |
|---|---|---|
| first version, 4 writers with 6,250 records a batch (30 s) | 169,000 | 5.8 / 10.4 s |
| 25 writers with 1,000 | 233,000 and 203,000 | 0.8 / 3.7 s and 3.1 / 5.1 s |
| the same with mimalloc preloaded | 233,000 | 0.4 / 2.3 s |
| the same on tmpfs | 248,000 | 49 ms / 0.9 s |
| chunks compressed, and sliced in parallel | 216,000 and 228,000 | 1.5 / 4.3 s and 0.6 / 3.4 s |
| chunks of 1 MB in place of 8 | 224,000 | 0.9 / 5.3 s |
| **nodes fetch large chunks themselves** | **249,000** | **26 / 103 ms** |

I blamed the allocator, and then the disk: `vmstat` showed 0.8 to 1.1 GB/s of writes on a disk that
gave `dd` 1.1 to 1.4, and tmpfs helped. Compression (3.2x on these records) then changed nothing that
I could see. A profile of the five main threads did explain it: the relay's had 1,270 samples and the
others about 450. It encoded and sent every record three times, and the fifth of all writes that used
it as their intake node queued behind that. Delivery also fell up to 19 s behind.

A relay exists to save messages. When each node's share of a chunk is over 32 KB there are none to
save, so it now passes on the chunk's name. In a large cluster no chunk is that big. I kept compression
for the disk's sake, without a run that isolates it. The nodes used 3.3 cores each, most of it on
other threads than the main one; the table grew by 150% during the run, so compaction was heavy.

## Fall-backs fed an overload

At first a node read the log itself whenever a reader had waited 100 ms, and changed monitor whenever
its monitor lost the leader. Both are right for one bad relay. With 1,000 processes and a slow leader
every relay looked bad (thousand-processes.md), and every node went to the leader. Now a node pings
its relay and keeps waiting if it answers, tries only two other monitors for the leader's sake, and
catch-up reads carry no layout changes, which were a third of the leader's profile.

## Writers felt no lag

I was wrong that a long poll needs no code for back-pressure: it protects the puller, and tells the writer nothing.
On 107 machines, 8 s at ten times the write rate stalled jobs for about 70 s (separate-machines.md).

`back_pressure_test.cpp` reproduces it on 5 simulated nodes. Delivery carries about 60 epochs a second, writers
offer 200 batches a second for 20 s with a deadline of 3 s, and a read at the newest snapshot starts each second.

| | longest wait of a read | refused, of 4,000 |
|---|--:|--:|
| before | 34 s | 0 |
| the leader names a late cell, and intake holds back and then ramps up | 4.9 s | 2,043 |

The other options were only reasoned about:

| option | why not |
|---|---|
| a lower `max_untrimmed_bytes` | it follows syncs, which are 20 s apart, and a dead holder stops it |
| intake compares its own view with its own commits | no new message, but one slow node would slow its writers, and other cells would feel nothing |
| the slowest live node decides | one replica that is catching up would stop all writes |
| count nodes that are behind, moving or not | a chunk with no live holder stops its readers, and fewer writes would not help them |
| stop and go, with no ramp | all that waited would enter at once |

The reports already had each node's epoch, so the only new data is one cell's id beside the suspects. The price is a
signal that comes about 2 s late, and a saw-tooth: under lasting overload the wait went to 4.9 s, to nothing, and
back to 3.6 s. A steeper burst overshoots further. The ramp's constants are first guesses, and none of this has run on VMs.

## One node failing

5 nodes, 20,000 records a second, the fault halfway through 10 s; one run each. The median write took 7 ms.

| fault | slowest write |
|---|---|
| follower killed | 11 ms |
| follower paused | 892 ms |
| relay paused | 892 ms |
| leader killed | 621 ms |
| leader paused | 1,263 ms |

Most of a pause is the Python client's 0.6 s wait before it tries another node.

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

## The rules as of 0.6

| command | does nothing, or is refused, when |
|---|---|
| `JoinNode` | the address has another incarnation than the one it replaces |
| `SetMaintenance` | a range would have most of its holders in maintenance |
| `CommitChunk` | the batch was seen before; its user has lost the right or the token; the chunk has expired or was disowned; a holder that synced it has restarted |
| `SplitRange`, `MergeRanges` | a range's version has changed |
| `MoveRange` | the same; a new holder has restarted, or its copy is below the trim epoch; too few holders would remain that are not left behind |
| `ChangeRanges`, which has many of those three | each is taken or refused by itself |
| `GiveUpRanges` | a range's version has changed; a node that should have had a copy has restarted since it was asked; a write that it must keep has come since |
| `Trim` | another trim came first; a range has since lost a copy that it counted on. It stops short of what any holder added since has synced |
| `StagePage` | the load was abandoned |
| `FinishLoad` | the same; it lacks a page; it is for another table; the table has taken another load, or any write, since a given epoch |
| `AdvanceStream`, alone or with a batch of `CommitChunk` | the stream is gone, or a partition is at another offset. The batch is then refused too |
| `HoldKeys` | the load has ended |
| `FinishCheckedLoad`, which wraps `FinishLoad` | the load's hold has not stood since the last epoch that was checked; the first is below the retention epoch |
| `UnlessHeld`, which wraps `CommitChunk` or `FinishLoad` | the key bounds meet a hold. The chunk's batches for other tables commit |
| `WithinRoom`, which wraps what adds columns, presplit ranges or staged pages | they would pass their limit for the sender's `node_memory_bytes` |
| `EditUser` | that user has changed |
| `StageUsers` | the draft has no table |
| `PublishDraft` | one of its tables' names is taken; its staged users would be too many |
| `MakeChange`, which wraps what a client asks for | another attempt has made the change; `EndAttempt` has ended this one; its user has lost the right |
| `SetRetention`, `ExpireRecords` | the rule has changed, or another expiry came first |
| `AddTag`; `RemoveTag`, `AgeTag` | the name is taken; it no longer stands for that snapshot |
| `PurgeTable` | the table has changed since some tag |
| `NoteTime` | the rule has been set anew, or has a later time |
| `RenewLease` | the snapshot that is being opened has expired |

1. `Intake`, on the node that the client called, packs waiting batches, unmerged, into an **intake chunk**. It seals at once when idle, and
   otherwise every `seal_interval` or at `chunk_bytes`. If credit is scarce, it meanwhile takes some for the chunk.
2. `ChunkSpreader` sends it to three nodes in different domains: its own, a relay and one more, from other cells if its own lacks the domains. It waits for
   two to sync, in two domains unless every node outside one is down or has a failing disk. If that takes three times as long as usual, and over 100 ms more than the transfer, it shuns the slow one, and brings in another unless three copies are still crossing the network.
   The relay **offers** every cell's relays that cell's slices, a few cells at a time. Even a shunned one is used, since they would otherwise all have to fetch them.
3. The log commits the chunk's id, checksum, holders and key bounds, and each batch's id. A chunk names
   keys, not ranges, so no change of layout can misroute it.

The leader's `ChunkKeeper` asks a holder to make sure of the copies that its heartbeats do not vouch for, which
fills in third copies and those lost in a restart. Holders take turns. It gives the chunks of a silent, failing or draining node to another,
adds a holder where the cluster has grown, and moves a copy where two share a domain and need not. Staged parts of loads are kept in the same way.

`CopyCounter` answers `status` and `can-stop`. A replica's newest writes are only in memory, so a range is short of copies if its replicas are, or any
chunk or staged part within its keys. All are while the log needs a member that is still recovering, or has its majority in one of three domains.
Only nodes that are heard from after the question count. Up to 32 nodes are asked at once; a larger cluster's answer waits for
heartbeats, which takes about a second.

Each node long-polls a relay: "everything for these keys after
epoch m". The answer has the slices and the layout changes through some epoch n, even if there are
none, so a replica always knows how far it is complete. A relay reads the log's **feed**, from a follower
if the log is busy and there are over two cells. It takes the slices that it was offered for exactly its cell's keys, fetches the rest
with one message to each holder, merges each epoch's small ones, and caches the last rounds. Offers and answers are compressed.

A relay only names a chunk of more than `relayed_bytes` for each node, and nodes fetch their own slices of that. In a cluster of up
to nine, where a slice is most of a chunk, they fetch it compressed and cut it themselves.

In a cell of over eight nodes, a node pulls at once when a reader needs a newer epoch, but on average no more often
than `pull_spacing` allows: every 48 ms in a cell of 32. With no reader it pulls half as often.

When a reader has waited unusually long, the node pulls from the other relay too and shuns the first. That covers a relay
that is dead, slow or behind. A relay that finds itself far behind one of its nodes skips ahead, and a new one goes back for nodes that its predecessor left behind.

A node goes to the feed and the holders itself when neither relay has those keys or epochs, and for a replica that is behind its other ones, after a copy or a
restart. The feed for that leaves out the chunks that touch none of its ranges. A job's receipt then counts an intake chunk.

A chunk's size counts its dictionaries written out, which is the most that a slice or a merge of it can take. A message has the
slices of at most 32 MiB of chunks. A larger chunk travels alone and as it was stored, so whatever was stored can be delivered.

A chunk that no holder supplies stays named in the delivery. Replicas of the ranges that it has records for stop just short of its epoch, and
reads of later snapshots there fail with an error that names the holders. The node's view and its other replicas go on. The
stopped ones try again on the side, each without holding up another, and copy the range from a peer that has got further.

The log has each chunk's key bounds, and the ids of its ranges if the bounds take in others too.
A range that is split or merged from untouched ones is untouched too. A relay asks for those ids only when a chunk is missing.

# Histories with nodes that are left behind

An independent tester (a model), who wrote none of the code, recorded clients of eab742bf on real processes. The aim was what had had no such test: [trimming past a minority](leaving-behind.md), [changes to many ranges](changing-many-ranges.md),
silent zones, [slow leaders](slow-leaders.md) and [relays](slow-relays.md), purges among all these, and `restore --owner`.

**No write was lost, no answer was wrong, and no erased record stayed or came back.** Three lesser faults were found.

## The promises

They come from [the guarantees](../docs/guarantees.md), [erasing](../docs/guide/tables.md#erasing), [clean-up](../docs/internals/store.md#clean-up) and [placement](../docs/internals/placement.md).

| promise | check | result |
|---|---|---|
| An acknowledged batch survives, whole and once. A refused one never shows | [the history checker](../docs/internals/checking.md) | held |
| A read is exact for one snapshot, and none goes back | the same | held |
| Missing data is an error that names its cause | the same | held |
| A node with an old or empty disk catches up, and all copies return | the same | held |
| A call ends soon after its timeout | the same | one was late; see below |
| A dead or slow minority stops no write | a further client wrote up to 1.2 MB/s against a quota of 12M | none was refused while its range and the log had a majority. It waited for up to 6.4 s |
| The copies that `status` counts are real | once it counted none short after a node's return, two others lost their disks at once | 15 of 15 scans exact |
| After a purge, no file of a node that is up has an erased record | each node that it did not name was searched for marks in values, or in one run in keys | held |
| A node that returns refuses the table until it has purged | a node that answered a `get` was searched at once | held |
| A repair copies no erased record | a node stopped in a purge, and returned as a second lost its disk and a third was paused. The second was searched for 10 s | held in 7 rounds. In only 3 did the first still have such records |
| `give-up-ranges` takes no silence for a loss | 48 calls with `--accept-loss` around such rounds | nothing was given up. Only 4 met a lost range |
| A silent zone keeps its ranges, and other holders are replaced | three nodes were destroyed in turn during the outage | held |
| Ranges are spread over the nodes | a table grew during the outage | **[hang-1482](bugs/hang-1482-no-balance-while-a-zone-is-silent.md)** |
| `restore --owner` chooses for whom a table counts | 16 calls, one while a node was killed | records and owners right, but **[promise-1481](bugs/promise-1481-a-mistyped-owner.md)** |

## The records

Each node had its own network namespace. Ranges had 64K or 128K, and `rehome_after` was 3 s. A slow link had 256 kbit/s to 3 Mbit/s. A slow disk was frozen for 1.5 s at a time, and a slow node ran for 6 ms in 156.

| faults | nodes | runs | faults made | batches acknowledged | exact reads | purges searched |
|---|---|--:|--:|--:|--:|--:|
| a node is killed, paused, cut off or slow until it is left behind. It returns with its own, an old or an empty disk, and often another fails then | 3, 5 | 3 | 29 | 3,428 | 6,792 | 26 |
| a zone is killed, paused or cut off, and then a node of another is killed | 24 | 2 | 12 | 2,666 | 4,119 | 14 |
| a zone returns, and another goes within 2 s | 24 | 1 | 6 | 1,508 | 3,056 | 7 |
| the leader or relays are slow, or their links or disks are | 9, 12, in cells | 2 | 16 | 2,294 | 5,162 | 12 |
| a repair from a node that missed a purge | 5 | 2 | 14 | 1,909 | 4,461 | 16 |
| the leader fails during a repair, after a presplit | 8 | 1 | 10 | 824 | 1,306 | 0 |
| all | | 11 | 87 | 12,629 | 24,896 | 75 |

6,303 of the reads were jobs. The further client's 5,955 batches were checked by a last scan. There were 3,626 searches of a node's folder, and 35 purges named a node as away.
Nodes counted `balance.changes_joined` at least 2,071 times.

Both checks can fail. With one row taken out of a last scan, the checker reported `scan_answer`. The search found the marks before each of the 75 purges.

**The checker reported one violation,** of `timeouts`: a write over HTTP took 13.9 s for three attempts of 3 s, with no fault in force, and was acknowledged. In those seconds two other clusters on the machine had calls of 12 and 13 s too.
So I put it down to the machine, whose load was 80 to 190 on 32 cores all along. The run was not repeated. For the same reason these runs say little about waits.

## Wrong guesses

- **A slow node seemed to get sound ones left behind.** That was seen on the starved machine's own disk. With a light load and folders in memory, three runs marked only the slow node.
- **A slow follower seemed to stall the cluster** for 2 s in every 7. I blamed vouching, whose calls time out after 2 s, and then credit. But bare HTTP to sound nodes never waited a second. It is the client: [hang-1480](bugs/hang-1480-clients-return-to-a-slow-node.md).

## Also seen

- A waiting purge said that a node "keeps manifest-unread", though nothing had been damaged. That is the name of a step which also tidies the store.
- A purge waits for a slow node that is up. Under slow relays on the starved disk, one took 157 s.
- A restore with `--owner` for a user whom the cluster has removed records that name, but with `--table` too it records nobody.

## Not tested

Power cuts, so syncs were not tested: seven runs had their folders in memory or on images there. Also streams, drains and maintenance of a node that is behind, the end of `replace_zone_after` under the checker, and more than 24 nodes.

# Leads in the store, and what became of them

Independent testers (models) saw these once, or only read them.

| lead | outcome |
|---|---|
| `commit` only counts pages | [fixed](bugs/hole-2-commit-ignores-the-loads-table.md) |
| `--keep 213504d` overflows; times that count from another year | [fixed](bugs/loss-11-retention-deletes-what-it-never-checked.md) |
| two backups into one folder; each page has a whole dictionary | [fixed](bugs/loss-4-backups-that-cannot-be-restored.md): the folder is locked, and a page ends by the size of its text written out |
| over 4 GiB of versions of one key | [fixed](bugs/hang-8-merges-that-passed-the-budget.md) |
| a NUL in a timestamp; 9007199254740993 in a `float` | [fixed](bugs/loss-9-nanoseconds-over-http.md) |
| a wiped node waits for a lost chunk | [fixed](bugs/hang-11-missing-chunk-stopped-other-ranges.md) |
| a stray node stops a restored cluster | [fixed](bugs/bug-a-stray-node-stops-a-restored-cluster.md) |
| tiny ranges stay short of copies | [no stall](bugs/bug-balancer-slept-after-reelection.md). On three processes, 600 ranges were whole 9 s after a node had come back from a pause of 70 s |
| a cell's two relays hold the same ranges | no fault: relays hold no state and are in different domains, so losing both is like losing any two nodes. `IntakeChunksCompleteReplicasWhoseRelaysHaveStopped` kills both, and reads a range that is on neither |
| the leader is cut off from two of its four followers only | they count as down. In the simulator a write to a range on both waited 12 s, until it was repaired, and others not at all: `ALeaderThatIsCutOffFromTwoFollowersOnlyStopsNoWriteForLong`. Passing their heartbeats through a third node would spare that wait, but not let them follow the log |
| on two nodes, a read sees a write that the second log lacks; a third node without a seat does not wait for it | [fixed](bugs/bug-one-log-for-a-third-node-and-for-reads.md) |
| a drain just after a death keeps the dead voter | [fixed](bugs/bug-a-drain-kept-a-dead-voter.md) |
| the audit files and `cluster-id` are not synced | [fixed](bugs/bug-the-audit-was-never-synced.md) |
| a disk that hung on the log's leader stalled writes for 14 s | only at `max_untrimmed_bytes`. With every sync of the leader held, no write or read through any of three or five nodes took over 1.5 s. With that setting at 1M, writes waited 7.7 s, from when they reached it until `disk_timeout`, and none failed. The node holds back trimming until then, and a shorter wait would take ranges off disks that are only slow |
| thousands of tiny ranges repair slowly | steadily, at 60 a second: 3,000 were whole 54 s after one of four nodes died, on a busy machine. A node copies `copies_per_node` at a time, whatever their size. Left, as a matter of speed |
| repairs wait for the memory of merges | [fixed](bugs/bug-repairs-queued-behind-merges.md) |
| a backup's page is slower than `snapshot_retention` | [fixed](bugs/bug-a-slow-page-lost-its-snapshot.md) |
| two jobs hung after a shortage of descriptors | [fixed](bugs/bug-a-lack-of-descriptors-hung-jobs.md) |
| a lone node said that its log lacked its last entry, after an outage of its device and an abort of ext4 | not reproduced, and the cause is unknown. By reading: the mark, the landmark and every answer follow the entry's sync, and after a failed write or sync the next write replaces the whole file. By trial: three writers ran on an ext4 image whose writes failed for 2 ms to 1 s, which was aborted, or both. After `fsck` and a restart, 34 runs of 34 had every acknowledged write. A device that drops what it has reported as synced would give that error, and rightly; it was not tried |

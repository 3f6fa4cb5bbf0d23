# Fast failover without false elections

A lost leader may add 2 s to a write. The first choice, 500 to 750 ms of silence before a trial
election, was kept; what needed work was everything around it. Times are simulated unless marked.

- **Split votes.** The first worst case of 100 runs was 1.06 s. I took that for a split vote, which
  cost a second full timeout. A refused candidate now tries again after 50 to 200 ms, and the worst
  case fell to 0.73 s.
- **Slow disks.** With 400 to 900 ms for each disk operation, one election did not finish in 30 s. A
  candidate synced its own vote before asking, and the others stood meanwhile. Asking first is safe
  if it leads only after the sync, and if a restarted candidate cannot use the votes of its first try,
  so each candidacy has a random id. The worst of 50 runs is now 8.1 s, with up to 1.8 s a sync.
- **Stalls.** The protocol's clock moves at most two heartbeats in one tick, so a member that was not
  running blames nobody.
- **Finding the leader.** A call to a paused leader just hangs. By arithmetic, 1,000 clients polling
  five members every 50 ms would send each one 20,000 calls a second, more than a one-core node can
  take. A client whose call is 100 ms old instead asks two members to answer when they know of a newer
  leader. It hears at once, for eight calls a second.
- **Priority.** With 1,000 processes on one machine, a backlog of other calls on the leader led to
  elections. The log's own messages now run first. That makes entries smaller. In two alternating runs of
  `log_bench` (real, on a loaded machine), 32 callers fell from 16,000-20,000 commits a second to
  13,000, with 1,300 epochs a second instead of 500-600; 512 callers stayed near 55,000. The need is
  about 1,600 a second, so I kept it.

A write that the log refuses should say `Unavailable`, not `OutcomeUnknown`. I meant to have an old
leader answer "not committed", but a call can be delivered twice, so one copy's answer says nothing of
the other. Now any command that was sent is in doubt, and a client that has not heard from the log for
half a second reads first. That costs an idle writer one round trip.

The file is one snapshot plus frames, replaced whole at each start and after a failed sync. Segment
files would avoid rewriting the snapshot, but I did not try them: replacing the file also settles,
in the same code, what the page cache claims after a crash or a failed sync.

# On a slow link between nodes, a large write made healthy nodes seem silent

Found by an independent tester (a model).

**How it showed.** With 400 KB/s between three nodes, a write of 2 MB cost the log its leader again and again, and another table's writes and jobs failed after 10 s.

**Cause.** Heartbeats share a connection with large messages. They waited behind a frame of 128 KiB from each lane, and behind all that the kernel had queued.

**Fix.** While a large message waits, frames and the kernel's queue are cut to what the link carries in 40 ms, going by TCP's window and round trip. In one run each, the other table's calls then all succeeded, within 6.4 s,
and the log had five elections where it had fourteen. Test: `Frames.OnASlowLinkASmallMessageWaitsForLittleOfALargeOne`.

**Cost.** Two system calls for each large frame. On loopback the median write of 8 MB took 93 to 106 ms, and 101 to 116 ms before, in three runs each by turns.

## The large write itself

It still failed. Calls that carry records reckoned with 50 MB/s, were given up after a few seconds, and were sent again behind the copy that was still queued.

**Fix.** The network adds up the time in which large messages move to or from each peer, and that time does not count against a call that carries records: storing, reading and delivering chunks, and copying replicas and the layout.
A peer that stops is given up as soon as before. A holder also fetches a chunk only once, however often it is asked meanwhile.

**Not taken.** For every call, this would let a busy link stretch the deadlines that callers pass as timeouts. Following each call's own bytes needs a message ahead of every large reply.

**Tests.** `tests/system/test_slow_links.py`, and `Rpc.OnlyACallThatCarriesDataWaitsWhileDataMovesToItsPeer` in the simulator. **Cost.** On a link that is busy half of the time, such a call to a peer whose disk hangs is given up after twice as long. Writes and deliveries ask another holder meanwhile, as before.

## Too many copies

The write now gets through, but more is sent than need be. One attempt of 3 MB at 800 KB/s takes about 13 s on three nodes, and about 28 s on nine, since a holder that seems slow brings in another until all share the link.
A client's first attempts are short, and each stores copies of its own: from Python it took 47 s on three nodes. Another table's calls took at most 1.3 s meanwhile.

I tried bringing in no holder while two copies had spent most of their time moving. It changed nothing: the others are brought in within a second, and by then the kernel has taken the first copies without a wait.
Waiting longer for large chunks would slow every large write past two failed nodes.

**Fix.**

| cause | fix |
|---|---|
| a sender saw no progress once the kernel had taken a copy, so it gave the call up or brought in others | the receiver of a large message sends a receipt every 50 ms |
| holders were brought in until all shared the link | none while three copies move, or are too young to tell. A fetch stops at two |
| the copies of a failed attempt were sent to their end, ahead of the next one's | they are withdrawn, even in mid-message |
| the client's attempts only doubled | once two nodes have named a slow link, the next gets all the time left |

Receipts and withdrawals are frames without payload, in protocol 5. Asking the kernel for progress was not tried, as it would not see past a proxy.
One more copy than is needed is still sent, on purpose: only so can a node tell two slow peers from a slow link of its own.

**Tests.** In `test_slow_links.py`, the case of nine nodes and the new one of the Python client both failed at their 24 s before. With their set-up they now take 20 to 22.5 s
(10 runs on a busy machine) and 13 s. Also `Frames.WithdrawnMessagesAndReceiptsLeaveTheOthersWhole`. The limit on fetches has no test of its own.

**Cost.** A large write that meets three silent holders, or a large fetch that meets two, waits up to 1 s longer. On slow links, a client whose third attempt meets a paused node waits out its timeout.
On loopback, with seven nodes on a very busy machine, the median write of 8 MB took 0.14 to 0.23 s, and 0.25 to 0.46 s with a build from earlier that day, in three runs each by turns. That is too noisy to show a small cost.

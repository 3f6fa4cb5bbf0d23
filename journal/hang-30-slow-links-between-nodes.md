# On a slow link between nodes, a large write made healthy nodes seem silent

Found by an independent tester (a model). It is open in part.

**How it showed.** With 400 KB/s between three nodes, a write of 2 MB cost the log its leader again and again, and another table's writes and jobs failed after 10 s.

**Cause.** Heartbeats share a connection with large messages. They waited behind a frame of 128 KiB from each lane, and behind all that the kernel had queued.

**Fix.** While a large message waits, frames and the kernel's queue are cut to what the link carries in 40 ms, going by TCP's window and round trip. In one run each, the other table's calls then all succeeded, within 6.4 s,
and the log had five elections where it had fourteen. Test: `Frames.OnASlowLinkASmallMessageWaitsForLittleOfALargeOne`.

**Cost.** Two system calls for each large frame. On loopback the median write of 8 MB took 93 to 106 ms, and 101 to 116 ms before, in three runs each by turns.

**Left.** The large write itself still fails. Calls that carry a chunk reckon with 50 MB/s, are given up after a few seconds, and are sent again behind the copy that is still queued.
Their limits would have to follow progress, and a call that is given up would have to leave the queue. `tests/system/test_slow_links.py` is the expected failure.

# Work on an event loop that grew with the cluster

**Problem.** An independent reviewer (a model) timed these at 400,000 ranges or 250 cells. A ping times out at 400 ms, and an election begins at 500.

| what | took | now |
|---|---|---|
| saving the log's state | 250 to 430 ms on every member at once, about every 30 s | ranges are immutable and shared, so the loop copies pointers and another thread encodes them. Members with a large state draw their next turn, since no entry is written while it is |
| giving a starting node the layout | the same work, on its sponsor | the same |
| all cells' keys, on every relay after a move | 460 ms | the layout keeps where the cells change from one range to the next. Both read those spans, and only after keys have changed cells |
| spans, on a driver's node | 80 ms | |
| the feed | 243 MB a second from the followers, mostly ids of touched ranges | a relay asks for those only when a chunk is missing |
| a relay's pause between rounds, and its gap between offers | 127 and 400 ms | they were set for one core behind a tunnel. They now shrink with the node's cores, to an eighth |

The times are the reviewer's. **None was measured again at 400,000 ranges.** With 250 cells in the simulator, the followers now send 39 MB a second, and an empty job takes 91 ms in the median, against the reviewer's 238 and a target of 50.
That job had cold connections, and the followers were half busy with 500 relays' feeds.

## What still grows

- Saving encodes the untrimmed chunks and changes on the loop, and copies the finished state once.
- Counting a span's ranges steps through their index, without reading them.
- Planning a shuffle (`exchange/routes.cpp`) gives every sender a whole route: 50 to 141 ms on 8,000 nodes. Heads could plan their cells' parts.
- Every relay reads the feed for itself, and every offer goes to all relays.
- [The real size](the-real-size.md) has since been simulated, and that entry has what it showed.

## Options that were not built

| for | option | why not |
|---|---|---|
| saving | replay the entries on a second state, on another thread | it costs the loop nothing, but doubles the state's memory, which the limits on ranges do not allow for |
| | blocks of ranges that are copied when they change | a change would then move its neighbours, and the balancer keeps pointers to those |
| cell keys | patch each cell's set | spans serve drivers too, and need no listener |
| pauses | measure what a message costs | a tunnel's share is outside the process, and it was most of the cost on the machines where this mattered |

# Tests that stall a share raced with the hedge of stuck shares

`test_a_hot_range_is_covered_by_blocks_on_all_its_holders` failed in two runs of four on a busy machine: its receipt named two nodes, not three.

It freezes every node's workers, waits until each has a piece, and releases them. Since [busy cells](../busy-cells.md), a small share that has been recalled and not given back
within about 150 ms is asked of the other holders too. The head's own backlog grows while its worker is frozen, so its share is the one. Whether the test released the workers in time was a race.

The same steps, with the probes read before the release:

| | released at once | released 1.5 s later |
|---|--:|--:|
| by default: runs with `jobs.hedged_stuck`, and two nodes in the receipt | 1 of 10 | 10 of 10 |
| without `stuck_shares` | 0 of 10 | 0 of 10 |

Every answer was right, and passing over a frozen worker is what the hedge is for. So the tests' premise had gone, and the system stays as it is.

| option | |
|---|---|
| accept two nodes | the test would no longer show that the hot range reaches all holders |
| more work in each share, so that none is small | it changes the workload, and depends on the machine's speed |
| **the fixture `stalled_shares_stay`, which switches the hedge off** | the assertions, limits and workloads stay as they were |

Seven tests have it: that one, and those that need the stalled round to stay open or its shares to stay put (progress, a retried shuffle, a paused node, and a killed node, worker and driver).
The cost is that these no longer meet the hedge. `test_workload.py`, `test_workers_die_with_their_node` and `test_a_stuck_share_and_a_paused_node_s_are_done_elsewhere_and_count_once` still do.
The last had a race of its own, found by reading: it counted retries only after the stall, and any later one satisfied it, even that of the head's own share. It now counts from before the job, and waits until the paused node is passed over.

# loss-441: Results that were taken over crowded out copies

Found by an independent tester (a model). Three nodes had unclaimed results at 60% of `kept_result_bytes`, and were killed and restarted one at a time. After five kills, 4 to 6 of 15 results were lost. Release 0.4 lost 11.

**Cause.** A result that is taken over stays on the guests' shelf, and its new copy is a guest too. In the end both instances of every result shared half of the room, while the nodes' own shelves stood empty.

**Fix.** If no node has room for a guest, it borrows what a node's own results leave. A new result of that node takes the room back from copies, which are then placed again. It takes none from a result that was taken over, which may be the last.

**Not chosen.** Moving such a result to the node's own shelf: there it and the node's own results would push each other out.

**Cost.** After a loss a node may keep three times `kept_result_bytes`, where it kept twice. A result that finds no room is offered to each node twice.

**Tests.** `test_kept_results.py`: `test_results_that_were_taken_over_leave_room_for_copies`, which was an expected failure and now also runs with full shelves, and `test_new_results_cost_none_that_was_taken_over`.

# Much-read ranges stayed together

Found in the project's own documents.

**How it showed.** `MuchReadKeysEndUpOnMoreNodes` first wanted four hot ranges on seven of eight nodes. It was loosened to six, and still failed for one seed in 11,
where one node had three of the four.

**Cause.** Reading and size were added into one weight. So the balancer could even out the nodes by moving cold ranges off one that had three hot ones, and that node still did three quarters of the reading.

**Fix.** Ranges whose weight is mostly reading are scattered by their reading alone, as the ranges of one large key are. Sizes are evened out with the others.

**Test.** It again wants seven nodes, keeps the bound of half on any node, and runs on eight seeds. Of seeds 1 to 60, 30 failed that before the fix and none after.

**Not shown.** The 10,000-chunk test's one failure did not recur, so [its likely cause](../balancing.md#a-split-that-merges-kept-putting-off) is still only likely.

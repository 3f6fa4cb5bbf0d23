# A stall of 96 ms that did not repeat

**Found by** CI: after `test_a_held_result_is_streamed_or_saved_and_never_whole_in_the_driver`, a node had held its event loop for 96 ms. The limit is 50.
**The cause is not shown.**

**What was tried.**

- Forty more runs of that test, five at a time on a busy machine, had a longest stall of 13 ms. In two runs of all cluster tests only one test passed 15 ms:
  the cover of 10,000 chunks, at 31.
- Eight processes timed a fixed, tiny turn (touching 256 KiB of fresh memory) throughout a full CI, and never saw 12 ms. So the thread's clock is not noisy
  at random. That CI had its newer Pythons installed already, and passed.
- Fresh memory costs 0.6 ms a MiB in this virtual machine where the host has backed it, and 3.2 where six processes make it do so at once.

**What was changed.** The failing run was from a fresh clone, where three Python environments were being unpacked beside the cluster tests. That now happens
during the build. The test and its limit are unchanged.

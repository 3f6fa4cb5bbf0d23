# loss-1920: Giving up a range brought deleted records back, and took later writes

**Found by** two independent testers (models).

**How it showed.** On 13 nodes, 600 records were written and deleted, and then disks were lost. After `give-up-ranges`, 220 were back, and it said only "Emptied". On three nodes whose segment files were cut to nothing as they ran, 58 writes were acknowledged over 7 s, and giving up deleted them all.

**Cause.** The replay passed over a lost chunk, and kept what that chunk had deleted. And it began at the first write that nobody had vouched for, though a holder vouches from memory and can be wrong.
The simulator took its expected records from the chunks that the replay had made, so it agreed with both.

**Fix.** See [what giving up keeps](../what-giving-up-keeps.md). A lost chunk or part drops the earlier records within its bounds. All untrimmed writes are replayed, with loads and the sound layers of damaged replicas. The command says what it kept and left out.

**Tests.** In `kept_writes_test.cpp`: `WhatALostBatchDeletedStaysGone`, `WhatHoldersTookBeforeTheyNoticedTheirDamageIsKept` and `AWriteBesideALostLoadGoesOnlyOnTheOperatorsWord`.
The simulator's model now requires each kept record to be its own newest for that key, and each one put since the trim epoch to be kept.

**Cost.** Giving up reads and checks what is left of the range's files. It keeps more records from before the loss, all of them right.

# hang-1620: A slow cell holds writes up for over 2 s

**Open**, though much shorter than it was. Found by an independent reviewer (a model), in the simulator.

**How it shows.** All 29 nodes of one of three cells run at an eighth of their speed for 10 s. Writers fell 12 s behind, and with other draws the cell never recovered. They now fall 2.3 to 7.9 s behind over seven seeds, against a target of 2.

**Cause.** Every remedy for a slow peer asks another, and where all are slow that only adds messages and new connections. A ping that was answered late counted for nothing, so no node ever learnt that.

**Fix, in part.** [A node measures how slow all around it are](../slow-cells.md), and waits that much longer. What is left is the first 2.5 s, in which heads and two new relays connect to the whole cell.

**Tests.** `test_simulated_scale.py`, of which one is the expected failure; `SlowRelays.APeerThatAnswersLate...` and `ASlowCellLeavesItsChunksToAnother`.

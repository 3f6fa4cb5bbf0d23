# A lost order was never sent again

Found by the test `Exchange.AsksAgainWhenMessagesAreLost`, which failed for about 4 seeds in 60. A round's order, or its answer, was dropped on the way to a node that went on
answering pings. Rounds plan again only for a node that is silent or much slower than its fellows, so the job waited for its timeout. On a real network this happens when an answer meets a full send queue.

The sender now asks every 2 s whether the node is at work on the order, and sends it again if not (`jobs/deliveries.h`). Sending again after a fixed time, as the exchange's calls do, was rejected:
an order may take minutes, and would run twice.

Tests: `Retries.AnOrderIsSentAgainIfItOrItsAnswerIsLost` and `AnOrderThatOnlyTakesLongIsSentOnce`. It costs one small message every 2 s for each order that is open so long.

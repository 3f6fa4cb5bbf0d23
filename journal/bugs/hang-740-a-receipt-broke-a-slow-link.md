# hang-740: A receipt broke a sound connection on a slow link

Found by an independent tester (a model), with writes of 2 MB and 30 KB in both directions at 12.8 Mbit/s. Nodes closed connections as corrupt, and large writes took twice as long. No release had it.

**Cause.** On a slow link frames shrink to 8 KiB, so a message of the first lane can take several. A receipt travels in that lane, and was checked as if it were a part of that message.

**Fix.** The reader tells a receipt by its header alone. The wire is as it was, and nothing costs more.

**Test.** `Frames.SignalsMayComeBetweenAnyFramesOfAnyLane`. With a receipt checked as a part of the message again, it fails with "a frame does not fit its message".

# loss-470: A load's parts were not sought while a holder was down

**Found by** a model, by reading the code.

**How it showed.** In the simulator, a holder's disk was started at another address soon after a load, and the other two came back empty. The range stayed lost, and `give-up-ranges --gone` would have emptied it unwarned.

**Cause.** The fix of loss-431 asked other nodes only once every named holder had answered. The search behind `give-up-ranges` never asked them for parts.

**Fix.** A holder that is down counts as one that lacks the part. `give-up-ranges` asks every node for the parts that no named holder has. If one has them, it names that node, and leaves the range unless it is given `--discard-older`.

**Tests.** `LostRange.FindsItsLoadOnAnotherNodeWhileAHolderIsDown` and `LostRange.NamesTheNodeThatHasItsLoadWhileAllHoldersAreDown`.

**Cost.** While two holders of a chunk are down and the third lacks it, each of its attempts is a call to every node.

# A stray old node stopped the founder of a restored cluster

Found by independent testers (models).

A cluster of one or two is restored from older folders, and a node that was left out has seen more. It stopped the leader, whose message then advised emptying
the only good folder. `trust-disks` prevented that only until the leader's next start, since it was kept in memory.

The landmark now records that a disk was trusted, and such a leader is never stopped this way. Without that word it still is, since nothing else tells a restore from
an old disk. Its message then says to stop the other node if the restore was meant, and no message advises emptying a folder.

`OldVoters.AStrayNodeNeverStopsALogWhoseLossWasAccepted` shows it.

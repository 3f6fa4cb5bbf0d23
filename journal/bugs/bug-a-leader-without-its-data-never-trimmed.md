# A leader that could not open its data never trimmed

Found by an independent tester (a model), in trying [the wait for a volume](bug-a-node-started-before-its-volume.md), which made it likelier. An unreadable folder had the same effect before.

**How it showed.** One node of three or five waited for its volume, and was elected. Intake files grew on the others, and at `max_untrimmed_bytes` every write got `Unavailable`.

**Cause.** A node votes from its start, but gets its trimmer only once it has joined, and only the leader's trims.

**Fix.** A leader hands over once an attempt to open its data has failed, or has taken `disk_timeout`. It draws the heir, since two such nodes would otherwise pass the lead to and fro.

**What failed.** The first fix acted only on an error, and a second tester passed it with a volume that hangs.

**Tests.** `test_a_node_that_cannot_open_its_data_does_not_stay_the_leader` and `test_nor_does_one_whose_volume_hangs_at_its_start`, which fail without the fix.

**Cost.** While no voter can open its data, the lead moves about once a second. In one run that kept the votes from going to three whole nodes without one; the table was unreadable either way.

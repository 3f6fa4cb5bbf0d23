# A leader that could not open its data never trimmed

Found by an independent tester (a model), in trying [the wait for a volume](bug-a-node-started-before-its-volume.md), which made it likelier. An unreadable folder had the same effect before.

**How it showed.** One node of three or five waited for its volume, and was elected. Intake files grew on the others, and at `max_untrimmed_bytes` every write got `Unavailable`.

**Cause.** A node votes from its start, but gets its trimmer only once it has joined, and only the leader's trims.

**Fix.** After each failed attempt to open its data, a leader hands over. It draws the heir, since two such nodes would otherwise pass the lead to and fro.

**Test.** `test_a_node_that_cannot_open_its_data_does_not_stay_the_leader`, which fails without the fix.

**Cost.** While no voter can open its data, the lead moves about once a second. Nothing is served then anyway.

**Not tried.** A volume that hangs at a start, and gives no error, while the log's own disk works.

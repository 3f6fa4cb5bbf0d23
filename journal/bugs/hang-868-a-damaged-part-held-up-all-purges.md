# hang-868: A damaged part of an open load held up all purges on its node

An independent tester (a model) once saw a node with damaged segments refuse a table for over 60 s, waiting for "its segments to be written anew". Its disks were not kept. This gives the same message: a node is away for longer than `rehome_after`,
and comes back with a damaged part of a load that is still open. The tester's node was away for that long, and had four damaged files but one lost range. That it was this case is likely, but not known.

**Cause.** A file that cannot be read may hold anything, so the purge waited for it to go. A part stays while the log lists it, and only its holders' copies are mended. So the wait lasted until the load ended, up to `load_timeout` for one whose sender had died.

**Fix.** A damaged part that the log lists counts as a sound one does. The purge waits for it only if it waits for its load.

**Wrong guess.** That the remnants of a damaged replica were never released. 24 runs with random damage during a purge, and then a kill of all nodes, all ended. So did a damaged part on three nodes, where it is mended.

**Tests.** `test_a_damaged_part_of_another_tables_load_does_not_hold_up_a_purge`. The one after it passes without the fix too, and shows that an earlier load's part still goes.

**Cost.** None known. Not timed.

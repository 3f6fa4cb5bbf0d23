# An unreadable manifest or intake file kept a node from joining

Found by independent testers (models).

A read error in either file was tried again every second, for ever, and `/health` blamed the commit log. A wrong checksum in the same place was handled.
A segment that could not be mapped had the same fault.

Each read is now tried five times, and then the file counts as damaged. It is kept, since the error may pass: the manifest is renamed and read again at
each start, and an intake file gives the chunks that can be read. If the folder cannot be opened at all, `/health` says that.

`test_an_unreadable_manifest_is_tried_again_at_the_next_start` shows it. It costs nothing on a sound disk.

The tester's script stopped in its set-up for a while, since [staging wrote no manifest](hang-6-loads-of-many-parts.md). A node's first part writes one again, and the script passes.

# hang-2140: A restore that did not fit stopped all writes for half an hour

**Found by** an independent tester (a model).

**How it showed.** `restore --as old` on disks that were 48% full filled them, tried again for two minutes, and failed. Its draft stayed for `load_timeout`, where no listing showed it, and every write failed meanwhile. Ctrl-C changed nothing.

**Cause.** Administrators have no share of the disks, so nothing stopped the pages before the last byte. A full disk is `Unavailable`, for which the command keeps its draft for a second run, even after an interrupt.

**Fix.** Anybody's page for a draft is refused with `LimitExceeded` if most of its holders have less than a 16th of their disk, or 1 GiB, left for writes, and drafts take more than that. The command then discards the draft, as does a load of a new table.
One such holder is not enough, or a small disk among large ones would stop a restore that fits. An interrupt discards the draft whatever the error, and the command says when it keeps one.

That test then failed on a busy machine. Parts that no holder had yet seen in the log kept their room for `orphan_after`, a minute, though their draft was gone. A holder now disowns those of a dropped table at once.

**Cost.** A restore or first load cannot use that last room. Each page of a MiB or more asks its holders once. Until the upgrade from 0.6 is finished, a node asks only its own disk.

**Test.** `test_a_restore_that_does_not_fit_is_refused_and_gives_its_room_back` in `test_full_disks.py`.

# hole-569: Restored tables escaped their maker's quota

**Found by** an independent tester (a model).

**How it showed.** After a restore, a user filled the disk through her own table, and an administrator's write failed. Before it, she was stopped at half of the room.

**Cause.** A backup did not say who had made a table, so each counted for the administrator who restored it.

**Fix.** A backup has each table's `creator`. The restore stages those with the users, and they take effect as the tables appear, so no quota can refuse the restore itself.

**Left.** Earlier backups do not have the fact. To guess it from the right `admin` would charge users for tables that they were only given, and refuse writes that work today.

**Test.** `test_a_restored_table_counts_for_its_maker` in `test_full_disks.py`.

**Cost.** One more member in a table's description, which earlier releases pass over.

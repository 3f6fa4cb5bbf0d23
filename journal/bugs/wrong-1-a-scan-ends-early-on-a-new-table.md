# Reads reached a later table of the same name

Found by an independent tester (a model), with no fault.

**How it showed.** When a table was dropped and made again, a scan ended after one page, a job at the old snapshot counted 0, and `get` gave None or another key's record.

**Cause.** Reads went by name, and the new table is empty at the old snapshot. A `Table` ordered a key's fields as the old table did.

**Fix.** A table records the snapshot at which it appeared, and a read at an earlier one is refused, also for a second table and for plain HTTP. What depends on the key names the table's id.
If that table has gone, a `Table` moves on to the new one only if its key is the same. Refusing every old handle was turned down: it would stop producers that outlive a nightly reload.

**Tests.** In `test_new_tables.py`, `test_a_read_at_a_snapshot_never_reaches_a_later_table_of_the_name` and `test_an_old_handle_follows_its_name_only_where_that_is_safe`.

**Cost.** A snapshot from before a table was made is an error, where it gave no records.

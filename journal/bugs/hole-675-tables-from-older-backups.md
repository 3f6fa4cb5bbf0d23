# hole-675: Tables from a backup of 0.4 counted for nobody

The remainder of [hole-569](hole-569-restored-tables-escaped-their-makers-quota.md), which an independent tester (a model) found. 0.4 restored them in the same way.

Such a backup is the same whether a user made the table or was given `admin` on it. Release 0.5 left it open, since a guess would refuse writes that work today. But "for nobody" was a guess too, and the unsafe one:
the user could fill the disks. An independent reviewer (a model) said so.

**Fix.** A maker gets `admin` on the table. So it counts for the one user, other than a cluster's administrator, who has that right, and the restore says so. If several have it, the restore stops before it makes anything, and asks for `--owner`.

| option | why not |
|---|---|
| always ask | a restore is run on a bad day, and would need a word for each user's table |
| ask too if a user has only `write` | that is the usual table of an administrator, with a user who feeds it. A maker has only `write` if an administrator took `admin` away. Such a table still needs `--owner` to count for them |
| charge each of its administrators | a table has one account, in the log's state |

**Tests.** `test_a_table_from_a_backup_of_0_4_counts_for_its_maker` and the one below it, in `test_stored.py`.

**Cost.** A user who was only given `admin` has that table in their share, unless the restore has `--owner TABLE=`.

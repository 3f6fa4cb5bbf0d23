# A backup failed on a slow link

Found by an independent tester (a model). At 3 MB/s or less, a backup from a node of 1 GiB ended with `Unavailable`.

It asks for eight pages at once. Those that crept out held the node's memory for requests, and the others waited in vain. A backup now does as a load does (`cli/uplink.h`): after such a
failure it takes one page at a time.

Test: `test_a_backup_takes_one_page_at_a_time_if_several_get_nowhere`. The first 30 s may be lost, and other backups cost what they did.

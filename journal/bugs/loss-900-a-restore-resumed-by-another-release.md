# loss-900: Release 0.4's `restore` skipped pages when it went on from this release's

Found by an independent tester (a model), by reading the code, before any release had it. A table had three records, one of 176 MiB. `restore` was killed after its first load had committed.
Release 0.4's command then went on, said that it had restored three records, and left the table short of them.

**Cause.** The numbers of a draft and of its loads followed from the backup and each load's first page. In this release a load may end before its 2,000th page, and 0.4 took a committed first load for 2,000 pages.

**Fix.** The draft's number also follows from the number of pages in each load. A command that divides them otherwise finds no draft, and begins anew.

**Also checked.** The other order, and this release's command twice, restored all three records before the fix too. By reading, the division depends only on the backup and on constants, and not on the cluster or the options.

**Not taken.** Other numbers for the loads alone. Two releases would then load into one draft, older layers over newer ones.

**Test.** `test_restores_resumed.py`. It gives one listing two divisions, and lost 1,900 of 10,000 records without the fix. The steps above were repeated with 0.4's own command, in both orders.

**Cost.** A restore that 0.4's command began is begun anew, and its draft takes room until `load_timeout`. The pages are divided twice. Not timed.

# The history checker has several users, and back-fills

**Problem.** Drivers and workers now pass from one user to the next, and a save into a table that its job read promises to undo no
change. Every job of the recorder ran as the administrator, and its only saves of that kind were the stewards', to a table that
nobody else touched. A record could show neither kind of mistake.

**Users.** With `--users`, each job is sent by one of several users who may only read. The check is the one that was there: the
answer must be CPython's. It sees what a reset leaves behind only if that changes an answer.

**Back-fills.** They could have gone into the main table. Then the model would need the snapshot of each save, which the client does not
give, and a search for those of unknown outcome. A table of their own needs neither. Its records have a version that only writers
change and a counter that only back-fills raise, so an undone write shows as an old version, an undone delete as a record, and
a lost, repeated or partial save as a wrong counter. Writers keep to 80 of its 2,400 keys, so that both outcomes are common: in a minute on five
nodes with four such clients, 150 saves were made and 85 refused.

It does not check that a refusal was needed, nor a save whose job read the table as its second or at an older snapshot.

**Tests.** Six more doctored records in `test_checker.py`. The 40-second run in `test_under_faults.py` has three users and one
such client in each process.

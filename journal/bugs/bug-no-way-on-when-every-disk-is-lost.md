# With every disk lost, nothing said how to start again

Found by an independent tester (a model).

After all folders were emptied, `--found` was ignored in silence, because the marks still told of the cluster. `status` advised `trust-disks`, which changed nothing,
and then gave no reason at all.

Refusing is right, since a node that comes back later would bring another history. Now `--found` says why it is ignored, and a member that finds no log anywhere says
to make new credentials and restore a backup. `Recovery.WithNoLogLeftItSaysToRestoreABackup` shows it.

The same tester saw `dir = /x/my data` in `node.conf` start a node in `/x/my,data`. Such a path is now refused unless it is in quotes.

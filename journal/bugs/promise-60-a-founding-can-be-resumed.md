# A founder that was killed at once had spent `--found`

The record that spends `--found` is made before the log, so [a kill between the two](bug-a-founder-was-stopped-at-once.md) left neither a cluster nor a way to make one.

| option | why not |
|---|---|
| make the log first | nodes that share a credentials folder would each found one: the record's exclusive creation is what picks one of them |
| a note in the data folder that the founding is unfinished | a copy of that disk could found again at any later time |
| a note beside the record, made after it | the same gap, between the record and the note |
| **make the note first, and the record as a hard link to it** | chosen. One atomic step claims the record and says by whom |

While `founded-ID-begun-ADDRESS` is the same file as the record, `--found` at that address goes on. The note is removed, and that is synced, in the event loop's turn that follows the log's first commit, so no change can be acknowledged while it exists.
A start without `--found` removes it too, since its log may exist and serve. So such a start still spends `--found`. The record itself is as release 0.3 wrote it.

**Cost.** Two more syncs of a folder in a first start. A credentials folder without hard links counts as one that cannot be written.

**Tests.** In `test_founding.py`: the kill, which was an expected failure, and both states that it can leave, made by hand. The kill's test now waits for the record's own name, since its old pattern would match the note and kill too early.

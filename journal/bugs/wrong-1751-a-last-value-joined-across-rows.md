# wrong-1751: A dict that was made from a held list kept an earlier value of a key

**Found by** an independent tester (a model), with a new seed of the random regroupings. No release had it.

**How it showed.** `last[t.blob] = (t.seq, v)`, where `v` came from a regrouped dict, kept the value of record 72 and not of 75, in 15 of 40 ways to cut the table. So did a dict comprehension over a sorted held list whose keys repeat.

**Cause.** [Such a dict has a route from the start](../one-planner.md#what-was-built), and only the pieces with many keys write rows. The others keep their calls, and merging joins those of one key: the first's place with the last's value.
A row that lay between them then seemed the latest. A comment on `least_rows` said that it was only for calls without a fold, and nothing checked that.

**Fix.** A merge that joins such calls, among links that also wrote rows, gives the round up, and the next makes every piece write rows.

| option | |
|---|---|
| every piece writes rows from the start | a dict of ten keys would take a shuffle |
| give the round up if some pieces wrote rows and some did not | a short last piece is enough for that, with keys that never repeat |
| **give it up only if calls were joined** | one count for each sink in a merge |

**Test.** `test_a_last_value_from_pieces_of_which_only_some_wrote_rows` in `tests/differential/test_regrouping.py`.

**Cost.** One more round for such a dict. No recorded plan changed.

# loss-1013: A load into a new table dropped rows that shared a key

**Found by** an independent tester (a model).

**How it showed.** With a key that did not tell the rows apart, the load ended with status 0 and a table that lacked some. A note came after the commit. `--dry-run` and shares said nothing.

**Cause.** [file-10](file-10-repeated-keys-unnoted.md) had made the count, and took a note for the fix.

**Fix.** The count comes before the commit. A load that makes its table stops, unless `--repeats last` is given.

| way in | now |
|---|---|
| the command, and text files from Python | names the key and both lines. `--dry-run` builds the records as the load would, so it stops at the same things |
| dicts, frames, Arrow and Parquet | names the key and both records' numbers |
| shares | cannot make a table, so an empty one counts as new. Share 0 reads the keys of all the files first |
| saves | refused such keys already |
| HTTP | unchanged: its caller declares a table and then sends batches, in which the last record of a key wins |

**A hash proves nothing.** Two of 10^10 keys share 64 bits more often than not. That did not matter for a note, but would refuse a sound load every time. So a repeated hash leads to one more reading, which compares the keys themselves
and finds the lines for the message. A generator cannot be read twice, but cannot make a table either.

| option | why not |
|---|---|
| refuse for every table | the released guarantee is that the last operation on a key wins, and a log of changes is loaded just so. The key of a table that exists has been declared. It gets the note before the commit, and `--repeats refuse` |
| count the draft's records after its commit | exact, but no route reads a draft, it names no key, and a dry run and shares have no draft |
| have the nodes compare staged pages | it would cover HTTP too, but every overlapping part would be read again from its holders. The log does not even know how many records a page had |
| each share checks a slice of the hashes | each would still decode all keys, and Python's hash of a text differs between processes |

**Tests.** `tests/system/test_repeated_keys.py`.

**Cost.** For 2 million rows of CSV, in the command's processor seconds on a busy machine, three runs each in turn: a load took 3.5 to 3.6 before and 3.4 to 3.7 after, and a dry run 1.4 to 1.7 before and 3.2 after.
Python's hashes now go to `$TMPDIR` above 256 MiB, so one share can check any number.

`db.load(key=None)` raised a bare `TypeError`. An option that is None now counts as not given, and one of a wrong type is named.

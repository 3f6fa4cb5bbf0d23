# loss-1927: A load into a table that exists dropped its own rows

**Found by** an independent tester (a model).

**How it showed.** Of two rows with one key, the load kept the last, and ended with status 0 and a note.

**Cause.** [loss-1013](loss-1013-a-load-dropped-rows-of-one-key.md) stopped only a load that made its table. It took a declared key for a checked one, but next month's file can repeat a key that this month's did not.

**Fix.** Every load stops, in the command, from Python and in shares, unless it is given `repeats=last`. Writes and updates keep their rule that the last wins. So do HTTP's pages and `load_pages`, which a program builds itself.

**Cost.** A load of a log of changes needs the option. Share 0 always reads the keys of all files. A generator cannot be read again, so it is refused on equal hashes alone, which chance gives in one load of 3,700 at 100 million records.

**Tests.** `tests/system/test_repeated_keys.py`.

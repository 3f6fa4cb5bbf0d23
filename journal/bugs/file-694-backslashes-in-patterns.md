# file-694: A backslash in a pattern was refused

**Found by** a model that tested the loader. No release had it.

**How it showed.** The Python client found no file for `in\[1\]/*.csv` or `in[[:digit:]]/*.csv`. The program found none for `my\ file.csv`, or for a pattern whose backslash was part of a name.

**Cause.** 0.4 tried Python's `glob`, to which a backslash is a letter, and then C's, to which it is an escape. The lists that replaced them each kept one reading, and a load from Python had to pass both.

**Fix.** Both try both readings, and stop if those match different files. The client knows classes too.

**What failed.** Calling C's `fnmatch` from the client would make `?` depend on the caller's locale, so that was dropped.

**Tests.** `test_escapes_and_classes_in_a_pattern` and `test_a_backslash_with_two_readings_stops_the_load` in `test_file_lists.py`.

**Cost.** A pattern with a backslash walks its folders twice.

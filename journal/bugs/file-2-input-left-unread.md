# Input that was left unread

An independent tester (a model) found that a gzip file loaded only up to padding or damage between its members, and that two encodings lost a file's last letter.

`gzread` takes anything after a member that is not gzip's magic for the end of the file. The loader now calls `inflate` itself: zeros between members are skipped, and anything else must be a member.
iconv holds a letter back in case an accent follows, and was never flushed. An empty result from one stage, as after a member of one byte, was also taken for the end.

The first three tests of `tests/system/test_load_bytes.py` show it. It costs nothing.

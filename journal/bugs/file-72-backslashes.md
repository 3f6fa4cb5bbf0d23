# Backslashes of Spark and MySQL

An independent tester (a model) found that Spark's `"Bar \"Sol\""` was refused, and that the advice, `--quotes none`, stored the backslashes. MySQL's `\N` and `\\` stayed in text.

`"C:\"` is sound standard CSV, so the dialect cannot be detected. It is the option `--escapes`, with two values because Spark leaves a backslash outside quotes as it is. A fault of quoting in a row that has `\"` names the option first.
A field `\N` stops the load only if a column of text has a backslash, so files with `\N` only among numbers load as before. A file with `\\` and neither sign keeps it as written.

libcsv knows no escapes. Rewriting the stream as standard CSV would shift the numbers of lines at each `\n`, and a second parser would repeat the checks of the first. So each line's escaped characters are masked before it is split,
and unmasked after. Files without the option pay one search for a backslash in each field of text; [the entry on guesses](../no-guesses-in-loading.md) has the times.

`tests/system/test_load_escapes.py` writes random text in four dialects, over several blocks. It showed that the check for quoted fields whose lines look like rows must be off under `--escapes quoted`. The dialects are written by the test, not by those programs.

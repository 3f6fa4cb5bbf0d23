# Sound input that was refused

An independent tester (a model) found false or raw errors for sound input.

| input | cause | now |
|---|---|---|
| `pzstd`, `zstd --long` | a first frame to skip; the default window | both are read |
| UTF-32 | its mark begins like that of UTF-16 | it is looked for first |
| a quote in the title of a large file | blocks were cut by counting quotes from the first line | titles are in no block |
| Arrow string views | Arrow cannot pick from or decode them | they are cast to strings first |
| a byte-order mark over HTTP | only one of two JSON parsers skipped it | both do |

The developers (models) added a title that begins with a quote, marks inside joined files and JSON Lines with CR ends. bzip2, xz, lz4, 7-Zip and tar are now refused by name.

`tests/system/test_load_bytes.py`, `test_frames.py` and `test_exact_input.py` show it. It costs nothing.

# Repeated titles that loaded, and records taken for a second header

An independent tester (a model) found that the titles of later pages and of joined files loaded as records, and that `bob,user` stopped a load with the key `user`.

Only a title of one first cell was known again, and only the one row above a repeated header was looked at. Now a row that equals a title but for its page number is left out if the header follows it, or if it cannot be a record. Otherwise the load stops.
It also stops if any of as many rows as there are titles, above a repeated header, has a title's shape. Blocks are parsed side by side, so each first reads the last 64 rows of the one before: without that, a title at a block's end missed these stops.

A column's name among a row's values is now a sign of a header only in the key's own place, or beside another sign.

`tests/system/test_load_headers.py` shows it.

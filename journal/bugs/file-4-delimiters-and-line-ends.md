# Files split at the wrong delimiter or line end

An independent tester (a model) found that `Ann;12,50` was split at its comma when no header named the key, and that a file with CR ends and LFs in its cells lost lines or gained records.

Ties between delimiters went to the comma. Now a tab wins, and so does another delimiter if all commas are inside numbers and the rows hold more than numbers. Any other tie stops the load and asks for `--delimiter`. A line `sep=;` is obeyed.

The line end was guessed by counting CRs and LFs, also inside quotes. Only those outside count now. And a row that ended at the other kind went unnoticed if the next one stayed open, so the reader refuses any row that ends before its line does.

`tests/system/test_load_headers.py` and `test_round_trips.py` show it. The cost is part of [that of finding the header](file-3-records-taken-for-headers.md).

# Meanings that the loader assumed

The project's own documents said that `1.234` and `02.03.2026` were assumed. An independent tester (a model) found that this held even against another file of the load, that a later file's dates stayed as written
if their years were short or one cell was no date, and that `--dates` rewrote sort codes.

[Nothing is assumed now](../ambiguous-values.md), and the message gives both readings. The same column of another file settles a value if that file has the same header and delimiter. Any other file can only raise a doubt.

Each file decided alone whether to rewrite its dates. That is now decided once for a column, from all files and the table's first 10,000 records, which are read only if a file spells dates otherwise than 2026-01-31. If they disagree the load stops, and
`--type COLUMN=date` or `=str` settles it. The schema does not say that a column of text holds dates, and saying so would have changed a stored format. A column that is empty in those first records is treated as in a new table.

`tests/system/test_load.py` and `tests/system/test_load_columns.py` show it. The price is that some files need an option which loaded without one.

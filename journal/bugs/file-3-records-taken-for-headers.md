# Records taken for headers, and headers for records

An independent tester (a model) found that a wider or fuller record was taken for the header, with the rows above it dropped as titles, and that a second table loaded under the first header and replaced its records.
A cell such as `en,id,fr` was taken for the header too. The developers (models) found that a row of units, or the padded title of a joined file, loaded as a record, and that `--columns` loaded a file's header as one.

The header was the row with the best score, and the load went on however weak that was. Now each row under each delimiter is a reading, and the first that the rows below fit is taken. Then each row above it must be unable to be a record:
it has another width, a word where the column has numbers, or the look of prose. A header that no name marks must be the first row, or be set apart. Otherwise the load stops.

A later row stops the load if it names the key, or shows two of these signs: a column's name, a word among numbers, a blank line before it. One sign would refuse `Bob,unknown`.
A glossary may hold its own column's name, so `--second-header` settles it. `--header-line` was not used for that, since an option is to switch off only its own check.

Nothing marks a second table of only text that has none of the first one's names in its place, and no blank line above it. That reads as an ordinary file. [A missing header](file-24-a-first-record-taken-for-the-header.md) and [repeated titles](file-23-repeated-titles.md) came later.

`tests/system/test_load_headers.py` shows it. So does `test_round_trips.py`, which saves random tables in random dialects. In 1,800 of them it found one more misread, a title with a delimiter and a space above two columns of text, which now stops the load.

With the checks for totals, the first reading of 2 million rows took 0.9 to 1.2 s for 0.8 to 1.0 s, and with only text in them 0.8 s for 0.4 s (`--dry-run`, three cores of a busy machine, three runs each).
Folding each field to compare it with the names took 1.6 s, so its first three letters are looked up first.

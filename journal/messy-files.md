# Reading files as people save them

The first loader took clean UTF-8 with commas. The danger in taking more is a guess that is wrong and looks right:
`1,234` is two different numbers, and `02/03/2026` two different days. These choices were reasoned, and then checked
with the files in `tests/system/test_load.py`.

- **The header is found by the key.** The usual rule, the first row as wide as most, takes a row of data for the
  header when the delimiter is wrong, as in a single column of `1,5`. The user has named the key anyway, so the header
  is the widest row that names it, and that settles the delimiter too. Widest, because a bank statement's preamble
  may have a row `Account;DE89...`.
- **Every value votes.** A sample would miss the one `13/01` that settles a column. So the whole file is surveyed, and
  a reading survives only if it fits every value. If two survive and differ, the other columns decide, and otherwise
  the load stops and names the option. The price is reading twice, so blocks are parsed on several threads.
- **Groups by dots or spaces need other evidence** of decimal commas, or `192.168.100.200` would be a number.
- **Dates without a time stay text**, as they did, so that existing jobs keep working. Other spellings are rewritten
  to the ISO form, so that they load like the clean file.
- **A row of totals stops the load.** Otherwise it turns the key into text and doubles every sum.
- **Repeated keys are counted.** A key that is not unique loses records without any error.

libarchive would have read every compression with one call, but it loads 14 more shared libraries into every command
and node. zlib and zstd were already linked. Dates have a reader of their own, because the library's formats must be
tried in turn for each value. Its speed is recorded with the other [interfaces](interfaces.md).

## What the first rules let through

A review found files that loaded without an error and held other values. Each was a rule that took weak evidence for proof.

| seen | cause | now | not chosen |
|---|---|---|---|
| a second `--line-column` load replaced the first | numbers began at 1 | they go on from the table's greatest | a refusal leaves no way to append. The price is that loading one file twice doubles it, and a scan of that column |
| rows above a later, wider header vanished | all above the header was a title | rows that look like records or their header stop the load | taking the first row that names the key, which is wrong for bank statements |
| 240 of 60,000 rows of a TSV merged | two stray quotes are one well-formed field | a quoted field whose lines have a row's delimiters stops the load | no quoting in TSV, which breaks what spreadsheets and pandas write |
| `192.168.100.200` became a number | another column's decimal commas proved it | a column whose values all have three or more groups is text | |
| `12345678901234567.89` lost digits | only whole numbers were checked | `decimal`, unless the text is a float printed to that many digits | a limit of 15 digits, which would make every `repr` of a float a decimal |
| `2**64 - 1` became -1 | the dtype was known by its name, and `uint64[pyarrow]` has another | Arrow-backed series take Arrow's checked casts, and others are judged by value | |

Looking for more of each kind found: a JSON array on one line gave the next file the same line numbers; a lone CR put two
rows on the header's line, and both were skipped; joined files with their columns in another order; a named `RangeIndex`,
which pandas keeps only in a Parquet file's metadata; and Spark's 96-bit timestamps, which wrap around after 2262.

The new checks cost processor time. The first reading of 2 million rows, each with a float of 17 digits and two texts, took 1.0 to 1.2 s
before them and 1.7 to 1.9 s with them (`--dry-run`, four cores, three runs each). Trimming the header's names once, and printing floats
into a buffer, brought that to 1.2 to 1.5 s.

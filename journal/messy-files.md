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

# Columns that went missing or split

An independent tester (a model) found that `--ignore "Discount %"` dropped `Discount` too, that a frame's index was dropped for a table that existed, and that names in another case made two columns if they were not ASCII or came from JSON.
Columns in the names of Hive's folders were dropped, and a sorted Arrow table got the keys of its frame's `RangeIndex`.

- `--ignore` compared names without their punctuation. A word now leaves out the heading that it spells exactly, or the only one like it, and a note names it.
- JSON members were named one at a time on each thread. They are now surveyed as written and named afterwards, by the code that names a header. Case is folded by Unicode's rules. Headings that differ in a currency sign or a percent sign are not merged.
- Only the making of a table looked at a frame's index. All frames now pass through one function.
- Parquet files get their folders' columns. Text files that differ in such a folder stop the load.
- A range is kept only in an Arrow table's metadata, and sorting leaves that as it is. Refusing all such tables broke programs that worked, as a reviewer (a model) found. Looking for a sorted column
  would miss `take` and refuse ordinary tables. But sorting copies every column, and pandas 3 lends its numbers read-only, so a table whose numbers are all such has not moved. For any other, the client looks among its live objects for a frame with that
  index and the same rows, and refuses the table if there is none. A second tester found that `to_pandas` of the sorted table made such a frame, so the frame must lend the table its numbers, and have no rival with the same rows in another order.
  A table of only text whose frame is gone is the same in every way as a sorted one, so it stays refused; if a frame was made from it, it is taken at its word.
  A Parquet file is taken at its word, since that is how pandas saves every such index.

`tests/system/test_load_columns.py` and `test_frames.py` show it. JSON loads took as long as before.

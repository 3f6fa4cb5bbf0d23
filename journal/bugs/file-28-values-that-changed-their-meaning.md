# Prices, spans, versions and subtotals that were misread

**Found by** an independent tester (a model). Each loaded with status 0, in 0.2 too.

| how it showed | cause | fix |
|---|---|---|
| the price `12,-` became -12 | any last dash was a sign | directly after the decimal mark it stands for no cents |
| `2026-01-05 13:00-17:30` became a time on the next day | its end was an offset | no zone lies beyond -12:00, so it is text. A column most of whose offsets may be ends stops the load. Times with a `T` or seconds are read as before |
| the versions `1.1` and `1.10` became one float | only leading zeros marked a code | a column stays text if it has `x.10` beside `x.1` or `x.9`, and no fraction such as `.05` or `.50` |
| the part `3300-2-5` became a date | any year would do | a column stays text if most years that would be rewritten are outside 1500 to 2200 |
| `Total West` below a group of one row loaded, and so did all later subtotals | it took two terms to match, so no group began after it | such a row, or one of a group whose sum is zero, ends its group. It stops the load if another row adds up too |
| `Rows:,8` directly below the table loaded | a remark needed a blank line | not if it has a colon and a value, and the first records have none |

The same tester found that 15 of 40 plain files of stock moves were refused, since the running sum of small signed numbers met a row of `Colgate Total`. A phrase whose rows are like the records, and mostly add up to nothing, is now a record's name.

**Not changed.** `1.10` among other fractions is a number, as `250.00` beside `250.0` is. `--type COLUMN=str` keeps it.

**Tests.** `test_a_value_keeps_its_meaning` and those below it in `tests/system/test_load_columns.py`, and `test_the_total_of_a_group_of_one_row_hides_no_others` in `test_load_totals.py`.

## What a second tester found

- Dates that were mostly `31.12.9999` or `1/1/0001` stayed as written, or were refused beside others, which 0.2 did not do. The years 1 and 9999, and any first or last day of a year, no longer count as odd.
- Versions were looked for in each file alone. Now the files of a load are also taken together.

## Three that stayed open at first

A table's `float` column took `3.9` and `3.10` for numbers. The load now stops and names `--type` wherever a new table would have kept the column as text. A `decimal` column keeps `3.10` as written, and takes it unasked.
The price is that amounts with `4.10` beside `4.9`, and no fraction such as `.05` or `.50`, need that option. `test_versions_for_a_float_column_of_a_table_stop_the_load` shows it.

**Left open at first.** Two rules were tried and undone, since a tester (a model) showed that they stopped ordinary files. [Both are closed now](../no-guesses-in-loading.md).

| bug | the load stopped if | which also stopped |
|---|---|---|
| night shifts, as `2026-01-05 22:00-06:00`, load as times in Chicago | every value could be a shift of up to 16 hours | a daily close in New York, `16:00-05:00` |
| versions such as `2024.1.3` load as dates | every value had the year first, dots, and a last part of one digit | the first days of months, `2025.1.1` |

# One type for a date

An independent tester (a model) joined payments from Parquet with rates from CSV by day, and got 0: one had timestamps, the other text. Times were timestamps from CSV and text from JSON.

| a date becomes | for | against |
|---|---|---|
| a timestamp | arithmetic and retention; it equals pandas' `datetime64`, and a saved date | CSV, JSON and folders' names all change, and every `t.day == "2026-01-31"` turns false without an error. It invents a time and a zone |
| a new type | it is what Python has | every layer from storage to native code, and the same silent change |
| **text** | only new tables from Arrow's dates change, and `t.day.year` on those fails loudly. It sorts by date | no arithmetic without `fromisoformat` |

The client takes a `date` for `str` and for `timestamp`, so loads into old tables go on, and frames and dicts of dates, which were refused, load.
Strings in JSON now go through the survey of dates as CSV's fields do, which also made `--type day=date` work for them (file-66). A table that has such strings as written keeps getting them so.

Not changed: `datetime64` is a time even if all are midnight, since its values would have to be guessed from.

`save` at first went on making a timestamp of a `date`, so counts that were saved by day met no loaded day. It now makes text too. A column that has times, in the result or in the table, still takes a date as its midnight,
so a daily save into a table of 0.3 goes on. `test_saved_dates_meet_loaded_ones` and its neighbour in `tests/system/test_saving.py` show it.

`tests/system/test_load_dates.py` shows it. The cost is in [the entry on guesses](../no-guesses-in-loading.md).

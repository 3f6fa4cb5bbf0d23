# No value is changed, and no row left out, on a guess

file-24, 28, 65, 66 and 67 stayed open because each fix also stopped some ordinary file. That weighed a stop and a changed value alike. They are not: a stop costs one option, and names it.
So the rule is now that a form with two readings stays text or stops the load. Every place where the loader rewrites a value or drops a row was read against it.

| what was guessed | now | what it costs |
|---|---|---|
| one word above numbers made a header (file-24), and so did years, as in `Ann,1984,1990` | it must differ in two columns, and in the first or by its lower case | `Name,Age`, and `name,age` above `ann,5`, need `--header-line 1` for a new table without a key |
| `22:00-06:00` was an offset (file-28) | it stops, unless another value surely has an offset | a daily close `16:00-05:00` needs `--type` |
| `2024.1.3` was a date (file-28), and so was `3300-2-5` if most years were usual | one such value keeps the column text, with a note | `2026.01.31`, or one mistyped century, needs `--type COLUMN=date` |
| `101,102,103` had thousands (file-65) | it stops, unless a value can be no list | small files of whole numbers such as `1,234,567`. One group in ten begins with 0, so 30 groups settle it 96 times in 100 |
| `1,3` had a decimal comma (file-65) | it stops, unless a value can be no list, or the file shows decimal commas and the values are written alike | small files with commas, tabs or bars between their fields |
| `(1)` and `2-` were negative | it stops, unless such a value has a fraction, thousands or a currency | accounts in small whole numbers need `--type` |
| a column of only `+44` or `3E2` was numbers | it stops, for a new table | |
| `--totals skip` dropped `7,,Total` below 2 and 5 (file-67), a near repeat of one row, and a last `Total,,9` that was no sum | a sum must have a decimal or thousands mark, two columns, six terms, or other totals beside it | a lone total of a few whole numbers is given by its line |
| a row that equalled any title was dropped above a repeated header | all titles must be repeated, in order, and none may look like a record | reports that repeat only some padded titles need `--second-header skip-titles` |
| `Sales (North)` repeated the title `Sales` | only words for "continued", or a page, do | |
| a payout with a gap was totals (file-66) | a row with any word of its own is a record | totals with an unknown word and a gap load as records, unchanged |

## Options that were not taken

- **Always ask for the header when no key names it.** That alone has no remainder, but `Day,Shop,Sum` above a date and a number has one reading. Two differing columns alone were too few: `Ann,Absent,Excused` has them.
  What is left is a first record that has words for two values, one of them its first field, or that alone is in lower case.
- **Always ask at `1,3`.** Between semicolons that is how half of Europe writes a number. So lists of at most two numbers still load as fractions there if they look just like fractions, and so do pairs such as `12,34` between tabs.
- **Let a fraction anywhere in the column settle `(1)`.** `12.5`, `(1)`, `3.75` is just how a table marks a footnote, and a format that writes brackets also writes its decimals.

[A review](no-guesses-reviewed.md) narrowed all three.

A record that equals a title under `--second-header skip` was suspected too, but already stopped the load unless a header followed it.
file-25 and file-26 change and drop nothing, so they are limits in [the manual](../docs/guide/loading.md#totals), with tests of what happens.

## Cost and tests

Surveying a million rows of six columns (`--dry-run`, processor seconds, old and new in turn, with the changes for [dates](bugs/file-71-one-type-for-a-date.md) and [escapes](bugs/file-72-backslashes.md)):
CSV 1.07, 0.93, 1.05 before and 1.10, 1.00, 0.91 after; JSON Lines 0.96, 0.91, 0.87 before and 0.95, 0.93, 1.13 after. The loader did not get shorter: each question needs its evidence gathered.

`test_what_may_be_no_number_becomes_one_only_when_told` and its neighbours in `tests/system/test_load_columns.py`, `test_a_first_record_with_a_word_for_a_number_is_not_lost` and
`test_a_record_that_equals_a_title_may_end_a_joined_file` in `test_load_headers.py`, and `test_skipping_totals_drops_no_record` in `test_load_totals.py`.

# Formulas in exported CSV

An independent tester (a model) found that a CSV export wrote users' text such as `=1+1` so that a spreadsheet runs it. None and the empty string also came back as one.

Such text is now written as the constant `="=1+1"`, in ordinary CSV quotes. So is text that would turn into a number or a date. `load` reads that form as text, whatever it looks like, which also tells the empty string from None. `--plain` leaves the marks out.

A leading apostrophe was not chosen. Spreadsheets show it in a CSV, and `load` could not tell it from an apostrophe in somebody's data. `load` already read `="007"` as spreadsheets do.
No spreadsheet was run on the result. Excel limits a constant to 255 characters, so longer marked text may show as an error there.

`test_a_spreadsheet_takes_exported_text_for_text` in `tests/system/test_exports.py` shows it. Python now writes the CSV in place of Arrow: 2 million records took 3.1 to 3.8 s for 1.6 to 1.8 s (three cores of a busy machine, two runs each). It no longer holds the table in memory.

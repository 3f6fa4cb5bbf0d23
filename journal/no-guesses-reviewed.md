# The loader's and the models' last guesses, reviewed

An independent tester (a model) read the changes for [text](no-guesses-in-loading.md), [Parquet](bugs/file-70-what-parquet-says-of-itself.md) and [models](bugs/wrong-22-a-sample-in-place-of-guesses.md), and tried to break them.

## Ended

| what happened | now | what it costs |
|---|---|---|
| `12,34` was a price between tabs or bars, and beside decimal points | it stops unless the file shows decimal commas | small such files need `--decimal comma`. One price in ten is such as `12,05`, and settles its column |
| a column of only `(1.1)`, or of points such as `(1,2)`, was negative numbers | it stops for a new table, as one of only `+44` does | debits with no currency sign need `--type` |
| `Pending,Ann,Withheld` was the header though `Ann` came again below it, and so was a row with `NULL` or `Unknown` | a header has nothing that its columns have | a column named `None` or `Unknown` needs `--header-line` |
| in a file of one column, `Pending` above 5 was the header | it stops, as `Ann,Retired` does | a new keyless table of one column needs `--header-line 1` |
| a LightGBM `Booster` with a sample of objects, as `frame.values` gives for floats and bools, missed by up to 0.65; with large numbers it was refused | the sample's features are rounded to 32 bits, as a `Booster` does. Rounding for estimators too was tried, and missed as much: they make `float64` of objects first | |
| [a saved date](bugs/file-71-one-type-for-a-date.md) was a timestamp | it is text | |

## Kept, as one reading

- **`1,3` between semicolons**, where no column has decimal points. That is a dialect: spreadsheets and R write semicolons because the comma is their decimal mark. In it `1,3` is a number just as `1.3` is one between commas,
  though that too could name a section. Tabs and bars say nothing of the kind. Asking here would stop every file of one decimal, however long, since no such value can be shown to be no list.
- **`(1.1)` among numbers without brackets.** References are all in brackets, and footnotes are whole.
- **`Day,Shop,Sum` above dates and numbers.** As a record it would lack every number and date that all the others have, its first field included or in a case of its own, with no known mark for a missing value, and share no field with the 100 rows below.
  This is a convention and no proof: a headerless file whose first record is all that, as `Pending,Zoe,Withheld` is, gives it as the names of the columns, which the load prints. Only asking at every keyless load would exclude it.

## Still asked, as two readings

- `Name,Age` above `Ann,5` is, field for field, `Mia,Closed` above `Noa,12`. A key, a table that exists or `name,age` settles it.
- `1,234,567` has the form of the ports `22,443,993`. Any group that begins with 0 settles the column.
- pandas 3 makes a `RangeIndex` of consecutive ids, so `set_index("id").to_parquet()` may now be refused. The file is that of a table that was sorted afterwards, and the message's advice works.

## Tried without a finding

XGBoost, LightGBM, histogram trees and logistic regression, bare and behind four scalers, were trained on 16 forms of rows (types, lists, frames, sparse) and scored on those rows with and without a sample. None missed by over 1e-6.
The objects above showed only on values between those of training.

## Tests that had been loosened

Restored: XGBoost's `exact` trees on sparse matrices, XGBoost on `float16`, totals of a few whole numbers (which must still stop a load), and a second header in lower case.
The new cases are in `test_load_columns.py`, `test_load_headers.py` and `test_models.py`. Nothing was timed: the survey gains one comparison for each number.

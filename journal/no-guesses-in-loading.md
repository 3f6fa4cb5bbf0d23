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

## The rules in full, as of 0.6

### Folders and patterns

- In a pattern, `**` is any number of folders. As in a shell, no wildcard matches a leading `.`. A path that exists as written is no pattern.
  A backslash escapes the next character, or is part of a name. The load stops if those readings match different files.
- A file that several names or links lead to is loaded once, at its last place, unless they lie in different partitions.
- Markers are passed over: `_SUCCESS`, `_metadata`, `_common_metadata`, `.*.crc`, `.DS_Store` and `*_$folder$`.

The load stops at:

- a folder that cannot be read, a link that leads nowhere, a pattern that matches nothing, and a file that changes while it is read;
- any other name in a folder that begins with `_` or `.`, and a folder `_name` in which a wildcard finds files;
- a table's log (`_delta_log`, `_spark_metadata`, `.hoodie`, Iceberg's `metadata`) or a job's sign (`_temporary`, `_started_N`, `_committed_N`, `.spark-staging*`, `.hive-staging*`) where a pattern finds files, or above a partition's folder.

These may say which files count, so give the list of the files to load.

### What is found from the file

| | understood |
|---|---|
| format | delimited text; JSON Lines; a JSON array of objects in a `.json` file |
| compression | gzip, zstd |
| encoding | UTF-8 with or without a byte-order mark, and UTF-16 or UTF-32 with one. Lines end in LF, CRLF or CR |
| delimiter | comma, semicolon, tab or `\|`, or that of a first line `sep=;`, with standard quoting |
| header | the first of the top 50 rows that names the key and fits the rows below. If the lines are the key, the first that fits them, provided that the table, an earlier file, `--type`, `--ignore` or `--rename` names one of its fields. Titles above it, blank rows, and repeats of it with all its titles, whatever their numbers after `Page`, are left out |
| names | they match the table's columns, and those of the other files, whatever their case, spaces and punctuation. But JSON members such as `t` and `T` are two columns. In a new table `Amount (USD)` becomes `amount_usd`, unless every header is a good name already and `--key` spells it the same way |
| numbers | `1234.5`, `1,234.5`, `1.234,5`, `1 234,5`, `1'234.5`, `1.2E3`, `+5`, `(12.50)`, `12.50-`, and `12,-` for 12,00; one of `$ € £ ¥` throughout a column |
| dates | `2026-01-31`, `2026/1/31`, `31.01.2026`, `31/01/2026`, `1/31/2026`, `31-Jan-2026`, `January 31, 2026` |
| times | after a date: `14:05`, `14:05:09.25`, `2:05 PM`; then `Z`, `UTC` or `+01:00`. Without an offset it is UTC |
| missing values | an empty field; outside text also `NULL`, `null`, `None`, `NA`, `N/A`, `n/a`, `#N/A`, `\N` and `-`, and `NULL` or `null` in `()`, `[]` or `<>` |
| text marked for a spreadsheet | `="0012"` is read as `0012`. So is its quoted form `"=""0012"""`, which `export` writes, and which is always text |
| a file of `export` | known by its header, in which all names but the last have quotes. Its rows are records, and what they have in quotes is text |

Any first row of words may be a record, as `Pending,Zoe,Withheld` above `2026-01-02,Ann,5` may be. So where nothing names it, the load asks for `--header-line`. Even then it stops at a later file that has none of the earlier files' columns.
For a file without a header, say `--columns day,name,sum --second-header load`, and every row is a record.

### Types

Each column gets the first of `int`, `float`, `bool`, `timestamp` and `str` under which every value
keeps its meaning, and `?` if some are missing. `--type COLUMN=TYPE` overrides that, for example with
`decimal` (best for money) or `bytes` (base64). If the table exists, `--type` must name the type that the column has.

- Numbers with leading zeros, whole numbers too long for the type, and columns of codes such as `+4915112345678`,
  `555 123 456` or `192.168.100.200` stay text, and then sort as text. That holds for JSON's unsigned 64-bit ids too; say `--type id=str` if only later files will have one of 2**63 or more. Also text are versions that count from `3.9` to `3.10`, or that begin with a year, as `2024.1.3` does, and a column with a code such as `3300-2-5` whose year would be centuries away, other than open ends such as `31.12.9999`.
- Fractions with more digits than a float keeps make the column `decimal`.
- Dates without a time of day are text of the form `2026-01-31`, which sorts by date, whether they come from CSV, JSON, Parquet, a frame or a saved result. `--type day=timestamp`
  makes them timestamps, and `--type day=str` keeps them as written. `--type day=date` rewrites the dates of a column that has other text too.
- Strings in JSON are read as dates and times just as in CSV. Others stay text unless the column has another type.
- With `--type COLUMN=str`, a JSON number, bool, array or object is stored as its JSON text, as written; a string is stored without its quotes.
- An empty field in a column of text is None if the column allows it, and otherwise the empty string. `"="""""` is always the empty string.
- No column of numbers takes two currencies.

### When it asks

Where a file can be read in two ways, the load stops before it writes. It names the file, the line and the option that settles it.

A value such as `1,234`, `1.085`, `02/03/2026` or `02.03.2026` is settled by the rest of its column, in the same file or in others of the load that have
the same header. `1.085` is also read as written in JSON, and in a file as programs write it: one with commas between its fields,
and with no decimal commas, no dots in thousands or dates, and no currency sign in that column. If such a file means 1085, pass `--decimal comma`.

| it stops at | option |
|---|---|
| a number that has two values | `--decimal point`, `--decimal comma` |
| only such as `1,3` and `2,10`, or `101,102,103`, which may be lists, see below | `--type COLUMN=str`, or the type of number |
| `(1)`, `(1.1)` or `2-`, unless the column shows accounts, by such as `(12.50)`, `$5-`, or `1,200.5` beside `(1.1)`; only such as `+44`, `3E2` or `(1.50)`, for a new table | `--type COLUMN=str`, or the type of number |
| for a new table or a key, two spellings of one number, as `1.1` and `1.10`. Outside a key, only with points, and if the column's name (`version`, `code`) or its fractions suggest versions or codes: `0.0` and `0.00`, or `2.5` and `2.50`, are amounts | `--type COLUMN=str`, or the type of number |
| a date that has two values. Years of two digits always need the option, and mean 1969 to 2068 | `--dates dmy`, `--dates mdy` |
| `20-11-03` beside other dates, since it may be a code; dates that would be stored otherwise than the table's or another file's | `--type COLUMN=date`, `--type COLUMN=str` |
| a code such as `007` for a column of numbers; digits that a `float` column would round, or versions from `3.9` to `3.10` for one | `--type` with the column's type |
| digits below a microsecond; times without an offset among others that are not in UTC; only times such as `22:00-06:00`, which may be spans | `--type COLUMN=timestamp` drops the digits, takes such times for UTC, and `-06:00` for an offset |
| a row of totals, see below; a ruled line such as `,,-----`; a remark below the table | `--totals skip`, `--totals load`, or the lines to leave out of one file, as in `--totals 9,17` or `--totals skip,17` |
| a row above the header that could be a record; a first row that nothing names | `--header-line N` leaves out all above that line. `--columns a,b,c` is for files without a header |
| a row of units or of a survey's questions under the header; a repeated title that may be a record, since no header follows it or the other titles are missing; a row further down that looks like another table's header or title | `--second-header skip` leaves out the first, and `skip-titles` the second. `load` takes the rest for records. They combine, as in `--second-header skip,load`. Files whose rows under the header differ must be loaded apart |
| a JSON array or object; a column of JSON values of several kinds; a number or bool for a table's column of text | `--type COLUMN=str` |
| a JSON string that is empty or such as `"n/a"`, among numbers or bools | `--type` with their type takes it for None, and `--type COLUMN=str` keeps all as text |
| `t` in one JSON file and `T` in another | `--type t=TYPE` makes one column of them, and `--type T=TYPE` beside it two |
| rows that split evenly at two delimiters, or at none | `--delimiter C` |
| a stray quote; a quoted field whose lines look like rows | `--quotes none`, `--quotes standard` |
| `\"` where standard quoting has no place for it; a backslash in a column of text, if the file has a field `\N` | `--escapes quoted` reads `\"` and `\\` between quotes, as Spark writes them. `--escapes all` reads `\N` as None and any escape anywhere, as MySQL and PostgreSQL write them; add `--quotes none` if fields are not enclosed. `--escapes none` keeps the text |
| with `--escapes all`, a carriage return at either end of only some rows, or U+FEFF at the start of one, if nothing shows that files were joined. MySQL leaves both unescaped in values | none: escape them in the file, or load joined files apart |
| text that is not UTF-8 | `--encoding NAME`, any of `iconv -l` |
| two headers that would be one column, such as `Fee` and `Fee %`; files in folders such as `year=2026`, whose value no column has | `--ignore a,b`. Each word leaves out one column, that which it spells exactly if there is one |

A column is no list if it has a value such as `2,05`, `1,050`, `-3` or `$4`, or if the table has numbers there, unless commas part the fields and another column has decimal points. Decimal commas are also read unasked
if no column has decimal points, semicolons or another column show decimal commas, and the values are written alike, as `1,3` and `2,10` are not.

### Totals

A row may be totals if any cell has a word such as `Total`, `Subtotal`, `Sum`, `Summe` or `Gesamt`, alone or in a phrase, and it holds the sum of the rows above it, of those since
earlier totals, or of any run of up to 1,000 rows just above. So may a row that starts with such a word and lacks what all records have, a last row that starts with the bare word or `All`, a last row of only sums and such gaps, a first row that holds
the sum of the group below it, and the bare word below up to four rows such as `Average` that its sum leaves out. `Total Energies,Paris,7` is a record.

Totals without a word, as those of SQL's `ROLLUP`, stop the load if most rows with the same gap hold the sum of the group beside them, beyond what chance gives. That is tried on the first 10,000 rows.
In a file no longer than that they may be sorted anywhere, as may those with a word, if together they are exactly a multiple of the other rows. A row with a word or a date of its own, as a payout has, is a record.

`--totals skip` leaves out, and names, a ruled line, a last row with the bare word in a column of numbers or dates, and a row that has no text of its own and adds up beyond chance: in a number with a decimal or thousands mark,
in two columns, over six rows, or together with other totals. It stops at one that may be a record, such as `Total Wine,Paris,11` or `Total,,11` below 5 and 6, and shows the lines to give instead.

A row that none of this finds is loaded as it is written. If it is a total, sums over the table count its amounts twice, so leave it out by its line with `--totals`. Such are:

- a result that has no word such as `Total`, as `Gross Profit`; rows marked `ALL` or `Ergebnis`; a footer such as `Number of records,18,,` or `Source: ONS,,`;
- totals without a word, if chance would explain their sums, if they are both rounded and sorted away from their groups, or if the first 10,000 rows have too few of them;
- totals with a word that are small and rounded, or sorted away from their groups in a file of over 10,000 rows.

### Frames and Parquet

Parquet files (with pyarrow), DataFrames, Arrow tables and dicts load exactly. A value that its column cannot hold, such as an integer of
2**63 or more, a time with nanoseconds, a pandas `Period` or an interval, is refused with the column's name.

- A `date`, and Arrow's `date32` or `date64`, becomes text such as `2026-01-31`, or midnight in UTC if the column is a `timestamp`. pandas' `datetime64` is a time; `.dt.date` makes dates of it.
- A frame's index becomes a column if it has a name, also in the Parquet files of pandas. One without a name must only number the rows.
- Folders, odd names, checksums, Spark's old calendar and a named `RangeIndex` have rules of their own.
- The folders of a partitioned Parquet data set, such as `year=2026`, give columns, and `sale-date=...` gives `sale_date`.
  A new column has the type that pandas recorded, if all its values are written as that type is. A cast in Arrow leaves that record as it was, so the load asks for `types=` if the values look like another type, as the text `9` does. A `float32` has the value that it would have in a file.
  With no such record it is `int` or `bool` if each value prints as written, and else text. Fractions need `types=`, but such as `version=1.5` or `v=1.5` stay text. `NULL` or `None` among numbers needs `types=` too. It is None outside text, and `NULL` always in files of DuckDB up to 1.4.
- Such a folder that lies above the source, with a plain folder between, gives no new column. It fills a table's column, with a note, if that is in the key or, for a load, allows no None, or if the load names single files.
  Otherwise say `rename={"year": "year"}` to take it, or `ignore=["year"]`.

### Parquet and Arrow as sources

Loading has the general rules. Parquet needs pyarrow 13 or later.

```py
db.load("payments", "spark_output/", key="id", ignore=["card"], rename={"fee %": "rate"}, types={"items": "str?"})
```

- A source may be a file, a folder, a pattern such as `"out/**/*.parquet"`, or a list or `glob` of them. A Parquet file needs no extension. Markers such as `_SUCCESS` are passed over, and such as `_delta_log` stops the load.
- A name that no column may have is changed, with a note: `SUM(amount)` to `sum_amount`, `_batch` to `batch`, `from` to `from_`. Two that would be one stop the load. `rename` chooses other names.
- UUIDs and JSON are text (from pyarrow 21 on). `ignore` leaves out a file's columns.
- A list, struct or map goes into a `str` column as JSON text; for a new table, ask for that in `types`. In it a map is a list of pairs, bytes are base64, and decimals and times are strings.

| the source has | the load |
|---|---|
| page checksums, as Spark's files and Chunkwise's exports do | stops at a damaged page, and stores nothing. Any file must have as many rows as it states |
| Spark's mark for its old (Julian) calendar, or the version of a Spark that always used it | gives the dates that Spark reads. It stops at a date that Python lacks, such as 1000-02-29, and at a time before 1900 unless the file names UTC as its zone |
| a date before 1582-10-15, from Hive or a Spark that names no version | stops. Write the file again with Spark's rebase modes set to `CORRECTED` |
| such early dates in an Arrow table that still has its file's marks | stops, as they may have been converted since. Load the file itself |
| only the bounds of a frame's named `RangeIndex` | stops, as the rows may have been sorted since. Store the index with `to_parquet(index=True)` or `preserve_index=True`, or load `pandas.read_parquet(file)` |

### Large loads

A load reads and packs row groups on all the client's cores, with up to about 300 MiB for each. Several machines can share one:

```py
ack = table.load_share("spark_output/", name="2027-01-08", share=i, of=20)   # on machine i, from 0
```

Each names all the files and reads them once for a digest, so that shares of different contents never mix. It decodes and sends only its share. The records appear at one snapshot when the last share has been sent, and every call returns it. With `wait=False` the earlier ones return None at once.

- The table must exist. All need the same user, `name`, files, options and versions of chunkwise and pyarrow, or they wait for each other until `load_timeout`.
- A share that was stopped can be run again, and sends only what is missing. Bad input in one ends the load for all. Use a new `name` for each load, and after that failure.
- Share 0 also reads the keys of all the files. If two records have one key and the table is empty, the load stops. Otherwise the later in the files wins, with a note. `repeats="last"` spares that reading, and `"refuse"` stops for any table.
- A load can have about 900,000 pages of up to 32 MiB, if they are sorted by key.

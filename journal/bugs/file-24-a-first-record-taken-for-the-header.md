# A first record taken for the header

An independent tester (a model) found that a file without a header lost its first record when it was loaded with `--line-column`.

With no key to name it, the first row was the header unless it held a number. Now it must differ from the rows below: a word above numbers, dates, codes or booleans, several years, or lower case above a column that has none. Otherwise the load stops.
A list of likely column names was rejected as one more guess. A word above numbers shows no header if it comes again further down, or if it is in lower case beside a capitalised word like those below, as in `Bob,absent,excused`.
`Name,age` above `Ann,5` is written the same way, and so stops too.

A row whose words above numbers all say that there is no value, such as `Unknown` or `TBD`, stops the load too. That list only ever stops a load, and leaves out words that do name columns, such as `Absent`.

**Left open at first:** `Ann,Retired` above `Bob,5` differs from `Name,Score` only in what the words mean. Stopping there would stop nearly every file that has a header. [It stops now](../no-guesses-in-loading.md).

`test_a_first_record_is_not_taken_for_the_header` in `tests/system/test_load_headers.py` shows it. The price is that `Name,City` above `Ann,Paris` needs `--header-line 1` for a new table without a key.

## It asks

Release 0.5 held that no fix was possible, since "to stop there would refuse every ordinary file". An independent reviewer (a model) showed that this was wrong. `--key` names the header, and a load with no key stops anyway.
Only a new table with `--line-column` alone rested on the guess.

So there the load now always asks for `--header-line` or `--columns`, unless the table, an earlier file, `--type`, `--ignore` or `--rename` names a field of the row. The rules about kinds, lower case and words such as `TBD` are deleted, 70 lines in all.

| option | why not |
|---|---|
| keep trusting a row in lower case above capitals | `anonymous,pending` above `Ann,5` is a record |
| keep trusting the blank first name that pandas writes | a record may lack its first value. It saved one option for one writer |

**Cost.** An ordinary file that is loaded into a new table with `--line-column` and nothing else needs `--header-line 1`. Later loads into that table do not.

**Tests.** `test_a_first_record_with_a_word_for_a_number_is_not_lost` and `test_an_option_that_names_a_column_shows_the_header`. The other tests of headers follow the message's advice where it asks, and so check the line that it names.

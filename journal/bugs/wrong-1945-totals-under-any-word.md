# wrong-1945: A total under another word doubled a sum, and `12.500` was a fraction

**Found by** an independent tester (a model).

**How it showed.** A last row `ALL` or `Ergebnis` with the exact sum of the rows above loaded with no note. So did `1.085, 12.500, 950, 2.000` in a file with commas, as fractions.

**Cause.** A row was a suspect only for a known word or a gap ([file-26](file-26-totals-without-a-word.md)). Commas between fields were taken for proof of decimal points.

**Fix.** The survey adds up each column. If its last or largest number is half of that, `summing_rows.cpp` finds the row, which must have a word and no date. It also follows groups from the file's start through 10,000 rows, for subtotals. Points are asked about if all have three digits after them and the numbers without one are counts below 1,000: from 10, or from 2 beside a padded `12.500`.

**Trial.** 2,000 random files of 3 to 300 rows, half of them with at most six, of small numbers and price lists; and 57 CSV files of installed packages and the system that 0.6 loads:

| rule | random files that it newly asks about | of the 57 |
|---|--:|--:|
| 9 bits in any row, or a last row of three terms with as many sums as other numbers | 11 | 0 |
| 14 bits outside the last row or beside more other numbers; a small sum needs more sums than others; small subtotals of both signs count for nothing | 2 | 0 |

My first guess overrated prices: 19.99 has 11 bits, but a list has few prices. The two that remain, such as 20, 20, 100 and 140, cannot be told from a total.

**Cost.** A dry run of 2 million rows with four columns of numbers takes 3.5 to 3.8 processor seconds for 3.1 to 3.3, two runs each in turn on a busy machine.

**Tests.** `test_a_total_stops_the_load_whatever_its_word`, `test_a_sum_that_chance_explains_is_a_record`, `test_points_beside_counts_below_a_thousand_are_asked_about` and `test_rates_load_as_fractions`.

## Folders, small sums, and a second trial

A review of that fix (by a model) tried what its trial had not.

| how it showed | cause | fix |
|---|---|---|
| a plain folder of 300 parts of four small counts stopped, as did 1,000 parts of prices | a chance of one in a few hundred was taken for each file alone | half of the files must have such a row, or one must have 9 bits more than the logarithm of their number |
| `52`, `48` and `All,100` loaded, as did small sums of both signs | nothing but the digits was evidence | in the last row, a word such as `All`, `Net` or `Ergebnis` makes any exact sum enough. Without the sum it still counts for nothing |
| `1.085` in one file was a fraction beside `950` in another | each file was judged alone | the column of all files is judged |

| files | how many | load with the first fix | with these |
|---|--:|--:|--:|
| random plain ones, of 3 to 300 rows | 1,500 | 1,500 | 1,500 |
| the public `vega-datasets` and Debian's release lists, of which 0.6 loads the same 60 | 62 | 60 | 60 |
| a last row `ALL` below three or more | 301 | 0 | 0 |
| the same, of small numbers of both signs | 31 | 30 | 1 |
| `ALL` below two rows | 68 | 54 | 0 |

**Tests.** `test_a_small_sum_under_a_word_that_may_name_one` and the two after it, and `test_counts_below_a_thousand_may_be_in_another_file`.

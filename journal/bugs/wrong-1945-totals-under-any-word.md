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

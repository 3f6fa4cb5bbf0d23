# file-421: Two spellings of a number become one late in a long file

**Found by** the developer (a model) who fixed file-204, of which it was a remainder.

**How it showed.** `1.1` and `1.10` loaded as one float, or one key, if 4,000 other fractions came before them.

**Cause.** To bound its memory, the survey compared only a column's first 4,000 different fractions.

**Fix.** The survey now notes whether twins can be among the rest: some fraction must end in a zero and have more places than another. If so, and if twins in that column would be asked about, the files are read again,
and all fractions are compared. Each reading takes the 4 million or so that their hash selects, so memory stays bounded.

**Not chosen.** To ask whenever twins are possible would refuse files that have none.

**Test.** `test_two_spellings_of_a_number_after_thousands_of_others` in `tests/system/test_load_columns.py`, for a key and another column, in one file and in two. Both cases fail without the fix.

**Cost.** A dry run of 3 million rows on two cores, old and new in turn, three times. Ordinary amounts: 0.8 to 1.2 s, and 1.0 to 1.1 s. A key of 3 million floats that are spelled `n.5` and `n.50`: 0.6 to 0.8 s, and 3.8 to 6.1 s.
For such a column the time grows with the square of the rows past 4 million. `--type` saves those readings.

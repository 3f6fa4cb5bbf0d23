# Large sorts misplaced decimals that were written with a plus

**Found by** an independent tester (a model), reading the code.

**How it showed.** A large `sorted` or `median` put `+1.500000000000000000`, written over HTTP, in the wrong place.

**Cause.** A column keeps a decimal's text as it was written. Four functions each parsed that text, and the sort's took the sign for a digit.

**Fix.** One reader, `base/decimal_spelling.h`, serves keys, sorts, sums and wide arithmetic. `parse_plain_decimal` stays beside it, as it answers another
question: whether a word gives back the very same text. Rewriting the text when it is stored was not chosen, since records that are stored already would stay wrong.

**Test.** `tests/system/test_decimal_spellings.py` runs sorts, sums, formats, hashes and sets on twelve spellings. The three sorts failed before.

**Cost.** None measured; it applies only to decimals that are too long for a word.

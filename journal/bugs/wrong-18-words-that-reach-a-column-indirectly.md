# `--param` missed columns that the job reached indirectly

**Found by** an independent tester (a model), reading [the second fix](wrong-18-more-words-of-another-type.md).

**How it showed.** `t[COLUMN] == p`, `{**t}["price"] >= p` and a total that began at 0 compared text or decimals with a float or an int, and counted too few. Jobs that were right in 0.2 were refused,
such as `day(t) == p` with a helper that returns text.

**Cause.** The hints matched shapes of syntax next to the parameter, and took any other shape for harmless.

**Fix.** `driver/words/` works out what every expression of the job may be: kinds of scalars, constants, and collections by the place that makes them. The word is one more kind, so it is followed as any value is.
Each comparison that it may reach is a meeting. Where the meetings agree, the word gets their type. What comes from unknown library code counts as anything that went into it, and what the analysis loses as any column; there the word is refused
if its guess could miss.

**Not chosen.** A value that settles its type at its first comparison. It cannot hash as both a text and a number, and would keep loops out of native code.

**Check.** Each default, constant and literal compared for equality in the jobs of `tests/unseen` was made an undeclared word, 837 cases in all. None was refused, and 830 got the literal's type. Five were digits in place of a label that meets only other labels,
which match nothing either way, and two went to `Decimal(p)`.

**Test.** `tests/system/test_word_parameters.py`.

**Cost.** Only undeclared bare words are followed. Those jobs took 0.01 s on an empty table (median), and at most 0.19 s.

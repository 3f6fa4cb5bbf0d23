# `--param` still gave words another type than the job's

**Found by** an independent tester (a model), reading [the first fix](wrong-18-parameters-of-a-guessed-type.md).

**How it showed.** `p: Decimal` and `p: float` got an int for `100`, and `p: date` got text, which equals no date. `abs(t.price) == p` got a float, and
`t.ts.replace(hour=0) == p` text. The first fix had also made `counts["country"] == p` take `3` for text, and refused `t.ts.isocalendar()[1] == week`.

**Cause.** A whole number was good enough wherever it compares alike. A declared class that the reader did not know was ignored. Hints went by a method's
or a key's name alone, and the refusal for a word that might match nothing covered only numbers among texts.

**Fix.** A declared `float` or `Decimal` gets that class, and so does a default `Decimal`. Doing so for a default float was undone: it broke `ids[:n]` with `n=math.inf`. A declared class that no word spells, and that equals no text or number, is refused.
`replace`, `abs` and signs take their operand's type, and a dict that the function makes is no record. A float that may be looked for among decimals, and a
date among times, are refused as numbers among texts are.

**Not chosen.** Refusing every declared class that the word is no instance of: an enum of strs, a `NewType` and a `list` given as `1,2` all work as they are.

A second tester got past the hints again, so [they were replaced](wrong-18-words-that-reach-a-column-indirectly.md).

**Test.** `tests/system/test_command_values.py`.

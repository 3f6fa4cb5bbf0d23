# `--param` refused numbers beside JSON

**Found by** an independent tester (a model), comparing with 0.2.

**How it showed.** `json.loads(t.doc)["a"] == p` with `p=2` was refused. Of 114 ordinary uses that were then tried, 27 that 0.2 got right were, such as `urlparse(u).port == p` and `match[p]`.

**Cause.** [The analysis](wrong-18-words-that-reach-a-column-indirectly.md) takes what library code makes of a text for a possible text. It has to: the JSON may hold `"2"`, which the number would miss in silence.

**Fix.** Only the data can tell, so the check moved there. The job gets a subclass of `int` or `float` that interrupts it when it is compared with a text that spells the word. If that never happens, the text would have matched nothing.
A hash would get past the comparison, so hashing it interrupts the job too. Some more functions are known to give numbers, such as a match's `start`, and need no stand-in.

**Still refused,** 3 of the 27: such a number as a key, as in `Counter(...)[p]`, and `True`, whose class has no subclasses. So is a job that names `type`. Declaring the parameter settles each.

**Not chosen.** Trusting JSON to hold numbers, which brings back the wrong answer for ids in quotes. Rewriting each comparison to check its operands, which would keep the loop parallel but needs a way for workers to refuse a job.

**Test.** `tests/system/test_word_parameters.py`.

**Cost.** A loop that uses the stand-in runs in the driver. On a million records and three cores it took 1.45 to 1.55 s, and 0.02 to 0.05 s with `p: int` (three runs each in turn).

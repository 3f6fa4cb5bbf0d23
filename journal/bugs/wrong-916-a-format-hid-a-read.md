# wrong-916: A format hid a read that changes something

Found by an independent tester (a model), on release 0.4 too. The cases with attributes were found by reading the code.

**How it showed.** A `__hash__` read a `defaultdict` by `"%(k)s" % d`, and `Counter` called it twice as often as CPython does. So it was with `%=`, `format` and `format_map`, and with a property that has an effect, read by `"{k.name}".format(k=self)` or `getattr`.

**Cause.** `source/effects.cpp` knew only a subscript for a lookup, and only a dot for a read of an attribute. The inference too took a format for a step that changes nothing, though it kept one of a `defaultdict` from pieces.

**Fix.** To the inference, a format of a `defaultdict` is now an unknown step. Where the inference has not followed a question, these count as the reads that their text may name. A literal names only what it spells. `%` looks nothing up in a literal, a tuple or a dict display, nor if its left side is a call of `hash`, `len`, `int` or `abs`.

**What failed.** The change to `effects.cpp` alone left the four cases with a `defaultdict` wrong, as the inference still vouched for them.

**Tests.** `test_a_hash_may_read_what_a_text_names` in `tests/differential/test_facts.py`. The next test there guards ordinary formats, and passed before too.

**Cost.** A special method with `self.a % self.b`, in a job that has a `defaultdict`, now falls under [hang-863](hang-863-a-harmless-len-stops-all-splitting.md). So does a `getattr` of a computed name, if any property or decorated method may have an effect. It was not timed.

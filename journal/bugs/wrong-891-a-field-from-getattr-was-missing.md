# wrong-891: A field that `__getattr__` gives was missing in a large result

Found by an independent tester (a model). Release 0.4 has it too. It is a rest of wrong-720.

**How it showed.** One object of a local dataclass came back with such a field, and 50,000 came back without. By reading the code, what a `__getattribute__` gave was lost too.

**Cause.** The quick picklers write only attributes, and looked for a field's other sources only under its own name in the class.

**Fix.** A class with `__getattr__` may give any field, so its objects must have them all. One with `__getattribute__` takes the general pickler.

**Test.** The cases `on_demand` and `overridden` in `tests/system/test_returned_defaults.py`.

**Cost.** Such results do not stream. It was not timed.

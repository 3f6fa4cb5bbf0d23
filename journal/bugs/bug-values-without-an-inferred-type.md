# Values that the inference gave no type, or a wrong one

**Found by** an independent tester (a model), reading the code and going through `dir()` of 60 kinds of object.

**How it showed.** `row._fields`, `member._value_`, `member.real`, `delta.resolution` and `"ab" - d.keys()` were all taken for None. A key stayed in a Counter after `+=` had dropped it.
`{...} | a_defaultdict` lost its factory, `a_counter | {...}` raised no `KeyError`, and an encoded URL was taken for bytes.

**Cause.** The inference gives no type to what it thinks must raise, and every test is true of no type. It took any attribute that it did not know to raise, and the left operand's class for the result's.

**Fix.** An attribute that may come from the library is typed or left to the driver, and so are operators whose right operand decides the class. No test is folded on an empty type.

**Tests.** `near/types.txt`. `random_operations.py` now tests its expressions' types, and has operations on containers. Of 15,000 such jobs, two differed, both by the order of a set that holds None.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.

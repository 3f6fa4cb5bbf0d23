# wrong-397: Other keys that keep their hash were not found

**Found by** an independent tester (a model).

**How it showed.** A hash that was masked, mixed, made by a helper, kept in a dataclass's field or pickled by the class's own recipe was copied to a process with another seed, and lookups missed. A mixed hash refused even a job that never hashed the object.

**Cause.** Only large numbers that equal the hash of some attributes were known for hashes.

**Fix.** `support/hashes.py` finds in the bytecode which attributes are given a hash. If the constructor can reach nothing that changes, and gives the same number from the object's attributes, the other side calls it too. Otherwise a result or a sent key is refused, and any other sent object is refused when it is hashed.
A first version took jumps and stores for the ends of statements, and missed 7 of 18 further forms. Places in the source are used instead.

Not seen: a number that code which is not sent has made from something other than the attributes. It cannot be told from an id, and the job has no way to make an equal key with another.

**Test.** `test_other_kept_hashes_are_found_or_refused` in `tests/client/test_rebuilding.py`.

**Cost.** Each such object is constructed up to twice more. A hash of numbers alone is refused too, if the object also holds text and its constructor has effects.

# promise-715: Kept hashes of numbers were refused

**Found by** an independent tester (a model).

**How it showed.** A key with `hash(tuple(stops))` and an unrelated text attribute was refused. No release had this.

**Cause.** Any text attribute counted, and a constructor that takes a list or uses `math` was not called again.

**Fix.** Lists and sets count as sources of a hash. A constructor gets copies of plain containers, and may use `math`. Where `hash` is given only attributes, only those must be numbers. A parameter is not taken for the attribute of its name, which may have been converted.
The checks that the driver adds to code hid such constructors in results, and are now passed over.

**Test.** The forms `of_*` of `test_other_kept_hashes_are_found_or_refused`.

**Cost.** None.

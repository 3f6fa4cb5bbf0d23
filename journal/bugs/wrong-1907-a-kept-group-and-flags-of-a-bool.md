# wrong-1907: A kept group was read ahead, and `Flag(False)` had the value 0

**Found by** an independent tester (a model).

**How it showed.** A group of `groupby` that outlived a `break` behind `enumerate` or a generator ignored later changes to the filter. `Risk(False).value` was 0, where CPython keeps `False`.
Two smaller ones: `def g(x=(n := 40))` was not seen to rebind `n`, so `most_common(n)` gave two entries; and `setattr` with a member of a `str` enum stored a plain name.

**Cause.** Exits were looked for in the source of one loop, by the group's name. Combinations of flags are made ahead from ints, and a bool passed for one. Only the body of a definition was searched for bindings.

**Fix.** A group is kept if a variable or an exit's value may hold an iterator, at any level, and an exception counts as an exit. `False` leaves its record to the driver unless 0 is a member, and only an exact int finds a combination that was made ahead. A definition's head is searched, and a computed name must be a plain `str`.

**Test.** `language/stops.txt` and `special_methods.txt`, by `test_permissions.py`.

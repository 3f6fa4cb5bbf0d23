# `dict(obj)` ignored the class's `keys`

**Found by** the developers (models), while giving a second table's records subscripts.

**How it showed.** `dict` of an object with `keys`, `__getitem__` and `__iter__` took it for pairs.

**Cause.** A rebuilt class has only its special methods.

**Fix.** It also has a `keys` that leaves the record to the driver.

**Test.** `tests/differential/language/near/attributes.txt`.

**Cost.** Such a loop runs in the driver.

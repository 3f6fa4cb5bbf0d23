# wrong-1905: The copy of an array or of a dict's subclass could be told from it

**Found by** an independent tester (a model).

**How it showed.** `a[i + 1] = a[i] + x` did not raise `OverflowError`. A row came back as a list inside a pair of `zip`. A NumPy view of an array went stale. A subclass of `defaultdict` kept its old factory, and a static `__missing__` was skipped. 0.5 was right, and sequential.

**Cause.** Any sum of an item counted as growth of the stored one, so its range was checked only at the end. Only steps that were given the copy itself were checked. A class was refused only for members that were known to matter.

**Fix.** A store is growth only if it goes to the item that was read, with no store between. Whatever holds a row may only be taken apart. A changed array must have no view. A dict's class may have only listed special names, and assigning an attribute of its base ends the copy.

**Test.** `language/copies.txt`, by `test_permissions.py`; the view is in `package_jobs.txt`.

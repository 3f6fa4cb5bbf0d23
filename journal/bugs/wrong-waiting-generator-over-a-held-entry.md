# A generator over a held entry started late

`random_iterators.py 9130257` gave items where CPython raises `RuntimeError`:

```python
for entry in held.values():   # held is kept in the cluster
    items = (x for x in entry)
    entry.rotate(1)           # or a new key, if it is a dict
    seen.extend(items)
```

The lowerer makes a waiting generator's iterator only when it starts, unless the survey shows that its container may change
meanwhile. That worked in a loop over the table, but the survey showed no change to an entry of a held collection.

| tried | of 20 variants, wrong |
|---|---|
| nothing | 6 |
| keeping the iterator if its source has no known objects | 6 |
| keeping it in every loop over a held collection | 0 |

The last is the fix. It is what CPython does, and touches only generators that are not started at once. Its cost was not measured,
and why the survey misses the change was not found. The test is in `tests/differential/test_iterators.py`.

The check of generators that are read ahead uses the same survey, and misses such a change too. That is the known issue wrong-130.

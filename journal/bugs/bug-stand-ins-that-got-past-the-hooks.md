# A stand-in got past its hooks, as a slice or in a dataclass

**Found by** a developer (a model), reading the code.

**How it showed.** With a held list, `xs[part] + [1]` and `json.dumps(xs[part])` raised `TypeError` if `part` was a `slice` object. So did `series[:50_000] + [1]` for a class whose
`__getitem__` passes its index on. `pprint` wrote a dataclass's held dict unsorted, on one line.

**Cause.** A long slice of a stand-in is another one, but the flow follows only a slice that is written as `xs[a:b]`. `pprint` reads a dataclass's fields itself, and goes by their true types.

**Fix.** The slices that the flow follows go through a hook, and only that gives a stand-in. Any other is brought to the driver, without the rest of the list. `pprint` is given the real
collection. A job that names `__reduce__`, `__reduce_ex__` or `get_field` holds no attribute, like one that names `getattr`.

An assignment to a held dict's view, and `"{0.items:>5}".format(x)` on a held attribute, raised `TypeError` with the stand-in's class in the message. Both now go to the real object.
The job's own `pickle.dumps` of an object with a held attribute gives other bytes, which load as the same object. Python fixes no such bytes, so that stays.

**Tests.** `held_traps.txt`, from `sliced_by_a_slice_object` on.

**Cost.** One C call for each slice of a variable that may be held. A long slice by a `slice` object must fit the driver.

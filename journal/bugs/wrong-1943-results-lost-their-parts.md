# wrong-1943: Exceptions, JSON and packages' objects lost their parts

**Found by** an independent tester (a model).

**How it showed.** A raised exception with a plain object among its arguments had no attributes. As JSON, a frame was its column names, a `Period` was `{}` and a NumPy integer was text. An Arrow scalar lost its nanoseconds, and a booster in training had other gains. In a split loop, `dict.keys` of a reordered `OrderedDict` gave its new order.

**Cause.** A rebuilt exception was thrown away if its `str` differed, as an address makes it. JSON listed whatever could be iterated, and fell back on `__dict__` or `str`. Those two packages' own pickles go through Python's types, and through text.

**Fix.** Messages are compared without addresses and the order of sets. If they still differ, a subclass has the job's message and the rebuilt parts. A part that cannot come refuses its own use. `json_form.cpp` lists the types that have a form, and refuses the rest by name. A scalar is sent as an array of one, and such a booster is refused. A job that reorders or is sent such a dict, and names a method of `dict` that shows an order, runs as plain Python. Another name for `dict` is not followed.

**Cost.** As JSON, an object of the job's that has only `__iter__` is now its attributes, as documented, and no longer its items.

**Tests.** `tests/client/test_changed_definitions.py`, and `test_json_has_the_whole_value_or_names_its_type`.

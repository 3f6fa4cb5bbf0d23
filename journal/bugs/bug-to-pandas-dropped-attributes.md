# `to_pandas` dropped the attributes that its first item lacked

**Found by** an independent tester (a model).

**How it showed.** If only some `SimpleNamespace`s of a result had an attribute, the frame lacked that column, or `AttributeError` was raised.

**Cause.** The first item named the columns, as it may for a dataclass.

**Fix.** Namespaces are spread as their dicts are.

**Test.** `test_a_frame_of_namespaces_has_the_attributes_of_all` in `tests/system/test_load_columns.py`.

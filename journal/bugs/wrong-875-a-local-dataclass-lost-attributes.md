# wrong-875: A returned local dataclass lost attributes

**Found by** an independent tester (a model). Release 0.4 has it too. The first part of [wrong-720](wrong-720-fields-came-back-as-their-names.md)'s fix sent all attributes, and its later part brought this back.

**How it showed.** With its own `__reduce__`, or a `__getstate__` and `__setstate__`, an object came back without what its `__post_init__` had set.

**Cause.** What the class's recipe did not name was taken to be unwanted. But the recipe relied on the constructor or `__setstate__` to make it again, and the client's stand-in has neither.

**Fix.** An attribute stays behind only if pickle would drop it for good. Where pickle would run the class's code, all are sent.

**Test.** `test_attributes_come_back_that_their_class_would_make_again`.

**Cost.** A result is refused if such an attribute cannot be sent: [promise-883](promise-883-a-function-in-a-local-dataclass.md).

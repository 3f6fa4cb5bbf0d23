# wrong-720: A local dataclass's fields came back as their names

**Found by** an independent tester (a model).

**How it showed.** A frozen dataclass with `ABC`, `Generic` or a `Protocol` as its base, defined inside a job or a `Source`, came back as `Summary(count='count', total='total')`. One with `__getstate__` got that state as its fields, and a field behind a property was missing. Release 0.4 is wrong too, except that it refused the `Source`.

**Cause.** The client's stand-in for the class has no methods, but was given the state that the real class had written for its own methods. An inherited empty `__slots__` also passed for `slots=True`.

**Fix.** The object's own recipe is never used with a stand-in. Its attributes and the values of its fields go as one dict, and a named tuple as its items. A dataclass that is also a container or an enum is refused.

**Test.** `test_fields_come_back_however_their_class_keeps_them` and `test_a_local_dataclass_that_is_a_container_too_is_refused`.

**Cost.** Returning 100,000 such objects took 0.17 to 0.27 s, and 0.15 to 0.23 s on 0.4: six warm runs each, in two turns, on a busy machine.

**Later.** A second tester (a model) found that the two quick picklers of large results still wrote only attributes, and that an attribute which `__getstate__` drops now had the result refused.
A local dataclass with a default or a property for a field now always takes the general pickler, which is slower and was not timed. Attributes that its own recipe leaves out stay out.
The tests are `test_a_field_with_its_value_in_the_class_comes_back_in_a_large_result`, and one more case of the first above.

# promise-883: A local dataclass is refused for an attribute that its class would make again

**Found by** a model, with the fix of [wrong-875](wrong-875-a-local-dataclass-lost-attributes.md), which brought it.

**How it showed.** A returned local dataclass whose `__setstate__` or `__reduce__` makes a pattern or a lambda again was refused. Release 0.4 returned it without that attribute.

**Cause.** The client's class has no methods, so the attribute itself must come back, and neither could.

**Fix.** A compiled pattern now comes back, anywhere in a result. Its own pickle did not do, as a guard replaces `re._compile` for clients of Python 3.14.
A function is now [made again from the client's own code](../one-table-of-types.md). Any other such attribute comes back as a stand-in that refuses each use.

**Tests.** `test_a_pattern_comes_back_that_its_class_would_make_again` and `test_fields_come_back_beside_a_function_that_their_class_would_make_again`.
`test_unusual_values_keep_their_types` had a pattern as its example of what is refused, and now has a `string.Template`.

**Cost.** Not timed.

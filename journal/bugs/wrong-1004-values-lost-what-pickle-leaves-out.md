# wrong-1004: Parameters and results lost what pickle leaves out

**Found by** an independent tester (a model).

**How it showed.** A returned `Counter` or network lacked an added attribute, a subclass of `Decimal` its slots, and an error its cause. A property over a slot was applied twice. A local dataclass with `__bool__` was true. `d.keys().mapping` was invented.
A sent `tzinfo` came back as a copy, so the difference of two times was an hour off (part of wrong-1002). A subclass of `tuple` with `_fields` raised an `AttributeError` in the client.

The same happened to what lay inside a sent array or model, and a sent `Timestamp` lost its attributes, and inside an array its fold. A returned `Timestamp` in a skipped hour moved by an hour.

**Cause.** Each encoder trusted an object's own recipe unless it knew of a fault in it.

**Fix.** [One table of types](../one-table-of-types.md). An exception travels as its fields, links and frames. A zone that only its identity tells apart comes back as the client's own.

**Tests.** `tests/client/test_rows.py`, and `test_returning.py`.

# Classes were rebuilt otherwise in pieces, and handlers caught the difference

**Found by** an independent tester (a model), reading the code.

| how it showed | cause | fix |
|---|---|---|
| members of `class Country(Labelled, str, Enum)` equalled no text | the first base was taken for the data type, and the others dropped | the enum is made from all its bases |
| `isinstance(box, typing.Generic)` was false | rebuilt classes lack that base, and `abc.ABC` | such a test is left to the driver |
| with `namedtuple(..., rename=True)`, or an enum of named tuples, a loop's `except ValueError` ran for every record | native code took an error from rebuilding the classes for that of the library call which it had asked for | only the call's own error counts, and renamed fields are rebuilt |
| `__lt__(self, other, tolerance=0.005)` raised a `TypeError`, which the loop caught | pieces' functions have no defaults | such a method fills in its defaults, and any call with another number of arguments leaves the record to the driver |
| `state.limit is not None` was false for `field(init=False, default=Decimal(5))` | that default stays in the class, but counted as a field's | it counts as the class's attribute |

**Tests.** `near/attributes.txt`.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.

# Results came back changed

Found by independent testers (models).

| how it showed | cause | fix |
|---|---|---|
| a dict keyed by a dataclass of the job's had 3 entries for 100 | its stand-in always compared all fields | it has the class's options. A class with its own `__eq__` or `__hash__` is refused |
| scoped IPv6 addresses became one key | `IPv6Address.__reduce__` leaves out the scope | it travels as text |
| keys of a class whose pickle forgets something became one | nothing counted | with such a class among the job's, the client counts each dict's and set's entries |
| a `defaultdict`'s factory made one more group | it was called, to find its value | it is called only if that can change nothing |
| a Counter keyed by the client's rule objects read 0 for each | its keys were copies | an object that is equal only to itself, and unchanged, is sent back by name |
| a picked-up result had other classes | they were numbered in the order of packing | they go by name. A number counts only with a digest of all that was sent |
| `except ValueError` missed the job's error | a class that the client lacked derived from `Exception` alone | the names of its bases follow its pickle |
| JSON had a mapping's keys only, one name twice, an address for an object with slots, and a bare `NaN` | all that could be iterated was a list, and keys were compared before they became text | each is handled, and NaN is text, as in a scan |

Counting needs pickle's unpickler that is written in Python, which is several times slower. Only jobs with a class that has its own equality or pickling use it.
Watching the client's objects describes each once more in the driver, up to 4 million characters; the rest come back as copies.

**Still open: a set's order.** The client adds the members in the job's order, and Python may then place them otherwise. The order depends on the table's history, and no public call
sets it. The cluster lays out a table from C; the client would have to write into CPython's memory through `ctypes`, and pickle's own unpickler has no hook for sets.

Tests: `tests/client/test_returning.py` and `tests/system/test_command_values.py`.

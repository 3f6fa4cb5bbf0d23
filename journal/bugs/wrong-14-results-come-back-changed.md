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

## A set's order

The client added the members in the job's order, and Python then placed them otherwise: the order depends on the table's history, and no public call sets it.
The driver now sends the table with each set that adding would not give again, and the client writes it through `ctypes` (`packing/sets.py`). It keeps that table only if
every member is then found. Pickle's unpickler has no hook for sets, so they travel as persistent ids. Placeholders with chosen hashes were only reasoned about: they cannot give a frozenset its table.

A held set is streamed in the order that its members came, from which the client's Python makes the table itself. One that operators made is built in the driver first.

A sent set lost its order through `difference` with a list or a far larger set, `intersection` with a list, `copy` and `deepcopy`. Its [twin](../order-of-sent-sets.md) now follows these.

One node on three cores of a busy machine, 500,000 records, best of three in ms, old and new in turn:

| result | before | after |
|---|---|---|
| a held set of 500,000 ints | 186, 164 | 223, 183 |
| that set inside a list | 467, 375 | 650, 814 |
| the difference of two held sets | 280, 198 | 858, 851 |
| 20,000 sets of 25 | 415, 392 | 411, 457 |
| 100,000 Counters | 300, 313 | 308, 314 |

A set that seemed too large to build was still streamed in any order. Now JSON gets the order from the members' hashes, if the set only grew. Otherwise the driver tries to build it, since the
estimate of its size is several times too high, and the job ends with `LimitExceeded` and the advice to use `sorted()` if that fails. With 64 MiB for the job, the difference of sets of 300,000 and
200,000 ints has its order (0.18 s, against 0.09 s in release 0.2). Sets of texts, bytes and times have no fixed
order in Python, and are streamed as before.

To learn whether adding gives the same table, the driver made a second one. So with 64 MiB a set of 400,000 ints could no longer be returned. Past 100,000 members the table is now sent without
that trial. The limit there is between 500,000 and 600,000 members, a little under the release's.

That refused sets whose members the release had returned, such as the difference of 400,000 and 267,000 ints. So a driver that runs out while it builds the set now gets the third start, with a page
file of up to 16 times the limit, and a set of under two members is not built. On a busy machine, with a node of 256 MiB and sets of 3 million members, six such jobs took 5 to 23 s and had
CPython's order; release 0.2 took 0.7 to 6 s, and none had it. Operands past the page file, or on a node that has none, are still refused.

Having the client apply the operators was only reasoned about. It would get operands that may be far larger than the result.

Tests: `tests/client/test_returning.py`, `tests/system/test_returned_sets.py`, `test_sent_sets.py`, `test_page_files.py` and `tests/system/test_command_values.py`.

## A result that arrived too soon

A submitted job's result was unpickled as it arrived, and held the caller's own object if that was unchanged then. A change between that moment and `result()` showed in it. The test of this failed once on a busy machine, where the job beat the next line.
The result is now unpickled by the first `result()`, and the test also waits for the job first.

# Some results raised a bare `TypeError`

Found by independent testers (models).

- The client made the class of a second table's records from the columns that it had seen, so a column that was added since broke the result, and a picked-up job had no such class.
  The result now describes the class itself.
- A dataclass with slots that was defined inside the job got a stand-in without them. It now has them.
- A set of records cannot be rebuilt, as namespaces have no hash. That, and any other failure to rebuild a result, is now `Refused` with its cause.

Test: `tests/client/test_returning.py`. It costs nothing.

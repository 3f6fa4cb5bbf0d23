# wrong-1946: Log records were dropped or changed in silence

**Found by** an independent tester (a model).

**How it showed.** A handler got 2,649 of 10,001 records, and no word of the rest. `extra=` with tuple keys arrived as `{}`, and a Decimal as text. One line that standard output could not encode took 30 records with it.

**Cause.** The note of the limit was only printed. Fields went as JSON with `skipkeys` and `default=str`. Lines counted as shown before they were.

**Fix.** At the limit, every handler that the job could log to gets an `ERROR` record, whatever its level. A field that is no JSON scalar travels as a pickle, which the client reads as it does a result. If it cannot, the field shows the job's text and refuses any other use. A line counts once it has been shown.

**Not changed.** Records still count towards the million characters. A limit of their own would be a new field in each piece's output.

**Tests.** The last three tests of `tests/client/test_logging.py`, and `test_a_record_that_the_limit_cuts_is_not_shown`.

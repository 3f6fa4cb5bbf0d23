# A job's handlers saw errors that CPython does not raise

**Found by** an independent tester (a model), reading the code.

| how it showed | cause | fix |
|---|---|---|
| `Channel("WEB")` raised `ValueError`, though the enum's `_missing_` finds a member | the hook is a class method, and only functions were looked at | a value that no member has leaves its record to the driver |
| a property's `AttributeError` in a class pattern went to the loop's `except`, not to the next `case` | the pattern read the attribute plainly | that record is left to the driver |
| `accounts.sort()` on a table raised `AttributeError`, which a `try` could hide | a table has no such method | a call that would change a table is refused, with advice |

**Tests.** `near/attributes.txt`, `near/statements.txt` and `tests/system/test_odd_outcomes.py`.

**Cost.** None for other jobs.

# wrong-1000: A returned local function became a constant

**Found by** an independent tester (a model).

**How it showed.** A job returned a rule that held `lambda *rows: any(...)`. In the client it gave `False` for every record.

**Cause.** The driver took every local function for a `defaultdict`'s factory, called it once with no arguments, and sent that value.

**Fix.** The client [makes the function again](../one-table-of-types.md#functions-and-classes-that-the-job-makes) from its own code and the job's variables. A constant serves only where two calls give equal values that share nothing, and it refuses arguments.

**Tests.** `counter()` and `among_several()` in `tests/client/rows.txt`, and `test_a_factory_with_state_is_not_taken_for_a_constant`.

# promise-610: A Source could not return its own named tuple

**Found by** a developer (a model).

**How it showed.** The refusal advised returning objects of the job's own classes.

**Cause.** The result named a class that the client has never made.

**Fix.** Its named tuples and dataclasses come back as those of a function do. The message says so for other classes.

**Test.** `test_a_source_returns_its_own_named_tuples_and_dataclasses`.

**Cost.** None.

# promise-892: A parameter of many objects exhausts the job's memory

Found by an independent tester (a model). Release 0.4 has it too.

**How it showed.** A dict of 10,000 dataclass objects with two fields got `LimitExceeded` at 256 MiB, which named no parameter. With less memory the error was `InvalidInput`, with no cause.

**Cause.** `JobWorld::parameters` compiles all values as one expression. That this takes the memory is from reading the code, and was not measured. A `MemoryError`, whose text is empty, was passed on as bad input.

**Fix.** The error is now `LimitExceeded`, and says that the parameters were being read. The memory is open, and no fix was tried: it takes another form for parameters, in the client and the driver.

**Tests.** `tests/system/test_large_parameters.py`, whose second test is an expected failure.

**Cost.** It was not timed.

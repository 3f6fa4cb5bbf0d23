# promise-892: A parameter of many objects exhausts the job's memory

Found by an independent tester (a model). Release 0.4 has it too.

**How it showed.** A dict of 10,000 dataclass objects with two fields got `LimitExceeded` at 256 MiB, which named no parameter. With less memory the error was `InvalidInput`, with no cause.

**Cause.** `JobWorld::parameters` compiles all values as one expression. That this takes the memory is from reading the code, and was not measured. A `MemoryError`, whose text is empty, was passed on as bad input.

**Fix.** The error is `LimitExceeded`, and says that the parameters were being read. A long list or dict in a parameter is written as parts of 32 KB of text, each of which is compiled by itself. It is still one expression, so the driver is unchanged.
Globals are not cut up, since the driver's analyses read their source.

**Tests.** `tests/system/test_large_parameters.py`, in which 20,000 objects fit 64 MiB.

**Cost.** It was not timed.

# promise-888: A field's default kept a large result from streaming

Found by an independent tester (a model). It came with a later fix of wrong-720.

**How it showed.** Returning 1.2 million objects of a local dataclass with a default got `LimitExceeded` on nodes of 512 MiB. Release 0.4 answered.

**Cause.** The quick picklers write only an object's attributes, so they refused any class that has a value for a field. But objects nearly always have their own too.

**Fix.** They now refuse only a field behind a property or the like, and an object that lacks such a field (`driver/result/local_classes.cpp`).

**Tests.** `tests/system/test_returned_defaults.py`. Its second test guards what wrong-720 fixed, and passed before too.

**Cost.** A lookup for each default of each object that the driver holds. It was not timed.

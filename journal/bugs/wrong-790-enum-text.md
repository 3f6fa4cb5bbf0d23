# wrong-790: An enum whose mix-in computes had another text

**Found by** an independent tester (a model).

**How it showed.** On 3.11.2, `str(Kind.WEB)` gave the mix-in's text in the job, and `Kind.WEB` in the client. 0.4 refused the job.

**Cause.** The fix of promise-50 holds the mix-in's `__init__` back while the enum is made. Python then does not take it for the data type, and leaves its `__str__`, `__repr__`, `__format__` and `__reduce_ex__` in force.

**Fix.** Those that the client's class has from its base enum are assigned in the job too.

**Test.** `test_the_text_of_an_enum_whose_mix_in_computes`.

**Cost.** None.

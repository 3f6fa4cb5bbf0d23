# promise-792: A job with pytz was refused once the client had used it

**Found by** an independent tester (a model).

**How it showed.** "pytz.all_timezones_set was changed in the client", after `pytz.timezone`. 0.4 answered.

**Cause.** That set fills itself when it is first used. The check of wrong-412 found it empty in a fresh interpreter.

**Fix.** An empty container whose class has its own `__len__` is not compared.

**Test.** `test_neither_a_sets_order_nor_its_filling_itself_is_a_change`.

**Cost.** A real change to such a container is not seen, which is part of wrong-412.

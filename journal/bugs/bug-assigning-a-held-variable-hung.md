# A loop that only assigned a held collection's variable never started

**Found by** an independent tester (a model).

**How it showed.** After `result = {t.device: t.amount for t in txns}`, a second loop with `result = {...}` in it kept the driver busy until the job's timeout.

**Cause.** The pass has the collection filled, and is lowered again. Only a read of the variable replaced the filled stand-in by the real object. So each attempt found the stand-in, and asked for another.

**Fix.** Every variable of a loop loses its filled stand-in as it is listed.

**Tests.** `its_variable_is_assigned_in_a_later_loop` in `held_traps.txt`. About 300 model-written variants, with `del`, `:=`, `except ... as`, patterns, attributes, cells and globals, also got CPython's answer.

**Cost.** None. The collection must fit the driver, as for any loop that rebinds its variable.

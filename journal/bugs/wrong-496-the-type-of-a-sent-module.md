# wrong-496: A sent module had another type

**Found by** an independent tester (a model).

**How it showed.** `type(module) is types.ModuleType` was false. No release had this.

**Cause.** The module became one of a subclass, which refused members that were not sent.

**Fix.** The driver hooks the lookup of the module type itself. Refusing through the dict's keys alone was rejected, as a name from `dir` is found without a comparison.

**Test.** `test_a_module_that_is_held_as_a_value_is_a_plain_one`.

**Cost.** One more comparison in a module's lookups that Python has not specialised, in a driver that has run such a job.

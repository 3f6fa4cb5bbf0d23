# Another class's method was inlined, or a setter was bypassed

**Found by** an independent tester (a model), reading the code.

**How it showed.** After `rules[1:]` through the job's `__getitem__`, `xs += a_dict` or `d |= pairs`, a method of the wrong class ran on an item, or an assignment skipped a property's setter.

**Cause.** The lowering trusts `ClassFlow` for the classes that a register may hold. That took a subscript for a slice only if the slice was written in place, and took `+=` and `|=` to
join containers of one sort.

**Fix.** Being a slice now flows with a value. `+=`, `|=` and an assignment to a slice take any iterable, including an instance whose `__iter__` or `__getitem__` they call unseen.

**Tests.** `near/attributes.txt`.

**Cost.** Items of such containers may be tested for more classes. The 600 jobs of `tests/unseen` kept their modes.

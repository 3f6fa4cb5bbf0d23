# Another class's method was inlined, or a setter was bypassed

**Found by** an independent tester (a model), reading the code.

**How it showed.** After `rules[1:]` through the job's `__getitem__`, `xs += a_dict` or `d |= pairs`, a method of the wrong class ran on an item, or an assignment skipped a property's setter.

**Cause.** The lowering trusts `ClassFlow` for the classes that a register may hold. That took a subscript for a slice only if the slice was written in place, and took `+=` and `|=` to
join containers of one sort.

**Fix.** Being a slice now flows with a value. `+=`, `|=` and an assignment to a slice take any iterable, including an instance whose `__iter__` or `__getitem__` they call unseen.

That left other gaps, each a silent wrong answer: a comparison method that returns one of the job's objects, and a letter of a letter, which was taken for nothing at all. So the flow is no longer
trusted alone. `ClassFlow::of` adds whatever the inference finds in the register, and every step that the inference does not understand becomes a stop. Inlining, assignments, hidden members and
settings all ask there. A test of the class at every call was only reasoned about: it would read each accumulator, and a function other than the body cannot stop.

**Tests.** `near/attributes.txt`.

**Cost.** Items of such containers may be tested for more classes. The 600 jobs of `tests/unseen` kept their modes.

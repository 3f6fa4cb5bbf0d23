# A named tuple's list was frozen before the loop

**Found by** an independent tester (a model).

**How it showed.** A loop tested `len(rule.examples) < 3`, and appended to the list that it had unpacked from `rule`. It kept every example.

**Cause.** An attribute that is alike in every instance is read from a copy, if no use of that name changes it. A named tuple's fields are also reached by position. The audit had missed this rewrite.

**Fix.** A named tuple's list or dict is never read from a copy.

**Tests.** `near/attributes.txt`.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.

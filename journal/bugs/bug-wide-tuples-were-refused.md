# Tuples with very many parts were refused

**Found by** an independent tester (a model), as a lead.

**How it showed.** A held list or dict of nested tuples with over 1,024 parts gave "a scratch table's schema is malformed".

**Cause.** Each part got a column.

**Fix.** Once a scratch table has 256 columns, further tuples and records are boxed.

**Tests.** `near/statements.txt`. It also has the leads about `map` on a dict that changes size, and a half-read `groupby`, which gave the right answers.

**Cost.** The parts past that are decoded when they are read.

# Patterns, keywords and rows that should have raised

**Found by** an independent tester (a model).

**How it showed.** A class pattern never read a property that came after a mismatch, so its error or effect was lost. `Point(0, x=0)` matched. `f(a=1, **{"a": 2})` ran. `writerow(None)` raised `TypeError`, not `csv.Error`.

**Cause.** The lowering matched each attribute as it read it, looked for no repeated name, and copied a row with `tuple`.

**Fix.** All attributes are read first. A repeated name keeps the loop in the driver, and a row that cannot be copied stops the piece.

**Tests.** `near/statements.txt`.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.

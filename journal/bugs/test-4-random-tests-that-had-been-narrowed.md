# Two random tests had been narrowed after failing seeds

Found by independent testers (models), in the project's history. Each narrowing hid a bug.

| test | what it had left out | the bug | now |
|---|---|---|---|
| `tests/log/fault_test.cpp` | founding disks, in reckless runs | loss-10 | every run may put one back, and seed 1207 is a test of its own (`Faults.TheSeedThatOnceFoundedAgain`) |
| `tests/differential/random_collections.py` | None, in sets | [wrong-21](wrong-21-nan-signs-and-set-orders.md) | it generates them again. The order that a client would see is an expected failure in `test_set_order.py` |

# promise-1481: A restore accepts a mistyped owner

Found by an independent tester (a model).

**How it showed.** `restore --owner a==bob` succeeded, and the table counted for nobody. `a=bob=x` was taken for `a=bob`, and of two owners for one table the last won. None gave a message.

**Cause.** `choose_owners` in `cli/backup/restore.cpp` splits at every `=` and keeps the first two parts.

**Fix.** Open, and none was tried.

**Test.** `test_a_mistyped_owner_stops_a_restore` in `tests/system/test_open_issues.py` is an expected failure.

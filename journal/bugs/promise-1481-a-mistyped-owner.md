# promise-1481: A restore accepts a mistyped owner

Found by an independent tester (a model).

**How it showed.** `restore --owner a==bob` succeeded, and the table counted for nobody. `a=bob=x` was taken for `a=bob`, and of two owners for one table the last won. None gave a message.

**Cause.** `choose_owners` in `cli/backup/restore.cpp` split at every `=` and kept the first two parts.

**Fix.** It splits at the first, so the rest must name a user. Two owners for one table are refused.

**Test.** The mistyped owners in `tests/system/test_stored.py`.

# wrong-780: An iterator over a second table missed a change

Found by an independent tester (a model). For slices it came with the fix of promise-753.

**How it showed.** The job's own function, named like one that only reads (`sample`), cut a long slice of a second table while an iterator over it was open: 24999 for 199.
`list()` of a second table did the same.

**Cause.** The check for a change was put only on a bare table iterator. A second table gives a generator around one, so neither it nor its slices and copies had any.

**Fix.** The check is put on where the iterator is made (`iterate_view` in `frontend/hooks/positions.cpp`). A slice or a copy then gives stretches up. A whole second table has a ban of its own,
under which that table alone is built before the job starts.

**Test.** `test_an_open_iterator_sees_a_change` in `tests/system/test_second_tables.py`.

**Cost.** Such a job starts again, even if its function only read. It was not timed.

# promise-781: Each scattered index into a long table took a pass

Found by an independent tester (a model). For second tables it came with the fix of promise-753. Release 0.4 has it for the job's own table.

**How it showed.** 3,000 `bisect` lookups in a table of 200,000 records timed out.

**Cause.** A table of over 160,000 records is never built for its indexes, and only the last window of 1,001 records was kept.

**Fix.** Windows are kept (`frontend/hooks/positions.cpp`). One that has had a read for each of its records is dropped at a later pass, so a sweep keeps none. Once the job has used half of its memory,
or 85% for a second table, a new window replaces an old one. Building the table after some number of passes would have brought promise-753 back.

**Test.** `test_scattered_indexes_do_not_take_a_pass_each` in `tests/system/test_second_tables.py`.

**Cost.** The windows may take that share of the job's memory, and are not given back if the job needs it later. Where they do not all fit, many indexes still take a pass:
with 300 MiB and 2 million records, 3,000 bisections took 12.7 s in a second table and over 20 s in the job's own.
Fetching a second table by windows is slower than building it. Two runs each, in turn, on a busy machine:

| job | records | 0.4 | now |
|---|---|---|---|
| 3,000 bisections | 200,000 | 0.26, 0.32 s | 0.55, 0.56 s |
| | 1,000,000 | 1.3, 1.7 s | 2.8, 2.3 s |
| 5,000 random choices | 200,000 | 0.52, 0.51 s | 0.76, 0.78 s |
| | 1,000,000 | 1.2, 1.6 s | 2.2, 2.7 s |

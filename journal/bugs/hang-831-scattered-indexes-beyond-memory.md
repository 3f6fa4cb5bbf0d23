# hang-831: Scattered indexes into a table that does not fit take a pass each

**Found by** a model, while it measured [promise-781](promise-781-a-pass-for-each-scattered-index.md).

**How it showed.** With 300 MiB and 2 million records, 3,000 bisections took over 20 s. With 128 MiB and 170,000 records of 800 bytes, 800 lookups take 1,047 rounds.

**Cause.** An index fetches a window of 1,001 records. Once the windows no longer fit, most are replaced before their second use.

**Fix.** Open, and none was tried. It takes narrower windows with closer fences, or fetching many indexes in one pass, which is a new design.

**Test.** `test_scattered_indexes_take_no_pass_each_in_a_table_that_does_not_fit` in `test_second_tables.py` is an expected failure.

# hang-2143: A restore of thousands of tables toppled the log's leader

**Found by** an independent tester (a model).

**How it showed.** A restore of 5,000 tables took the log to term 292 with no fault, and slowed from 78 tables a second to 3. The elections went on after the command was killed: 18 in 30 s, with writes to another table waiting up to 4.3 s.

**Cause.** At each heartbeat the leader asks of each table in a draft whether a published one of its name has been purged. Each lookup by name went through all tables, on the event loop.

**Fix.** The layout keeps its published tables by name, which serves every request that names one. The first fix skipped the lookup for drafts that are newer than any purge, but one purge during a restore would have brought the stalls back.

**Tests.** `tests/cluster/table_names_test.cpp`.

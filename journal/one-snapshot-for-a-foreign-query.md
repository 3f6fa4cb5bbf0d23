# One snapshot for a query that another library runs

**The problem.** [wrong-1941](bugs/wrong-1941-duckdb-misread-a-table.md). Arrow's C stream has one call, which does not say who asks or why. A query must keep one schema and one snapshot, and the next must see later writes.

**What DuckDB 1.5 does,** from a trace of each stream's opening, reading and release:

- It opens a stream for each mention of the table while it plans, on the caller's thread. It takes the schema, closes the stream unread, and keeps the schema for exactly as long as the plan.
- It opens one more for each scan, when that begins, on any thread. The last part of a large union is opened in `fetchall`, after `execute` has returned.
- A recursive query scans once for each step. A prepared statement scans without planning again. After `fetchone` the plan stays until the connection's next query.

| option | why not |
|---|---|
| fix snapshot and schema at the object's first use | every later query is stale, in silence |
| one decimal type with places to spare | two factors of 18 places leave DuckDB two digits before the point. It does nothing for snapshots |
| streams that are open together share a snapshot | my first guess. DuckDB closes one scan before it opens the next |
| offer `__arrow_c_schema__`, to tell planning from scanning | a registered view asks once, for all its queries |
| one snapshot for as long as any plan lives | stale for prepared statements, and for everyone beside a result after `fetchone` |
| hold the caller's frame, to know its call for certain | that keeps its connection open, and so a database file locked |
| a release callback in Python | DuckDB may release a plan while Python ends |

**The choice.** The first field of each schema that is handed out is moved to memory of ours, where its release shows. Kept schemas are grouped into plans by the thread and stack that asked. A plan's first scan takes the newest snapshot, and it has one scan for each mention while its thread is still in that call.
Any other scan could be for several readers. It is served if all would get the same records, and else fails with a remedy.

The first version still mixed snapshots about once in some hundred queries among threads. Another thread's scan gave a snapshot to a plan that was half made, whose second mention then counted as a query of its own. Since that was mended, 691 queries on four threads under constant writes gave 284 right answers, 407 refusals and no wrong or stale one.

**Cost.** A query over a table that changes can now fail where it mixed snapshots. A plain query reads the table twice, as before, or three times if a write comes between its scans.

**Open: wrong-2200.** A recursive query that mentions the table once looks like many short queries once its planning call has ended, or beside another thread's. Refusing those would refuse every prepared statement, and all threads that share a table, under any writes.

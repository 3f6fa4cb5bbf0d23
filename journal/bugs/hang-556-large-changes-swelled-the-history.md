# hang-556: A user's repeated large changes swelled the log's history

Found by a model, while it tried siblings of [hang-550](hang-550-empty-wide-tables.md). Presplitting one table at 200 long keys, again and again, took a node of 256 MiB to 1,208. Making and dropping one wide table took it to 391.

**Cause.** The log keeps each change whole until it is trimmed, and changes use no credit.

**Fix.** Each node adds up the untrimmed changes to the tables of each user with a quota. Past a 32nd of the memory, further ones wait. Large changes also make a trim worthwhile, and urgent if a node is away.
The same loops now peak at 69 and 38 MiB.

**Cost.** Such a user may wait for a `flush_interval`, or get `Unavailable`. In 25 s the loop made 13 presplits, against 169. Tables that administrators made are not limited.

**Test.** `test_a_users_large_changes_wait_for_the_log_to_be_trimmed`.

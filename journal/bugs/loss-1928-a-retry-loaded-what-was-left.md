# loss-1928: The advised retry of a load took what was left of its source

**Found by** an independent tester (a model).

**How it showed.** A load from an Arrow reader was refused with advice. The advised call made a table with none of its 5,000 records. A generator had lost its first.

**Cause.** A source that gives its records once looks empty, or shorter, the second time. The same held for `write`, `update` and `delete`, and for a retry after `Unavailable`.

**Fix.** A call that fails remembers its iterator, and says that it is used up. Any later call refuses that object. An Arrow stream is remembered after a success too. Refusing every empty source was rejected, as a query with no new rows is an ordinary load.

**Limit.** A new generator around the same open file is another object, and only the first message warns of it.

**Tests.** `tests/system/test_used_up_sources.py`.

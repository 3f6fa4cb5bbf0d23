# Refused saves blocked every load

Found by an independent tester (a model), with four threads that appended to one table.

**How it showed.** Within seconds every load and save got "256 loads are already under way", for 30 minutes.

**Cause.** A save into a table that existed never abandoned its load, and no client did after a refused commit.

**Fix.** The log abandons a load that its fence refuses. A save that ends in any way, and a client whose commit fails, abandon theirs. That also ends a load whose first page is still on its way.

**Test.** `test_refused_saves_and_loads_free_their_places` in `test_new_tables.py`. **Cost.** One small entry in the log for each save.

# hole-1020: Rejects went to the table of a user with no rights

**Found by** an independent tester (a model). 0.5 has it.

**How it showed.** A user made a table with the columns of rejects, under the name that the manual uses. `stream add --rejects` took it, and the user read the raw messages.

**Cause.** Only the table's columns were checked, and anybody may make a table.

**Fix.** `add` and `change` refuse a table that somebody was granted who may not read the stream's, or that somebody made or administers who does not administer the stream's. The second can grant it to others later.
Refusing every existing table was rejected, as restored streams and streams of several tables go on with theirs.

**Test.** `test_rejects_go_to_no_table_of_an_outsider` in `test_stream_secrets.py`.

**Cost.** A shared table of rejects can be given to a further stream only if its readers may read that table too. Streams that exist are not checked again.

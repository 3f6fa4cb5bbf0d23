# hole-2125: A page of JSON passed the node's memory

**Found by** an independent tester (a model).

**How it showed.** 70,000 records shared a text of 8 KB. One scan with no options gave a page of 526 MiB, and took a node of 512 MiB to 1,179.

**Cause.** Pages were cut, and memory was reserved, by their size in columns, where a text counts once. JSON repeats it in each record. Escapes were counted once too.

**Fix.** The node that answers adds up each record's own text and escapes. If the text passes 16 MiB it asks for the page again with that many records, since only a holder knows the key at which to resume. It reserves the memory for what repeats, and writes it off its own thread.
To cut every page by that size in the holders would spare the second read, but would shorten the pages of jobs, backups and packed scans, which never repeat the text.

**Test.** `test_a_text_that_records_share_counts_for_each_in_json` in `tests/system/test_node_memory.py`.

**Cost.** Such pages are read twice, and are shorter. Other pages of JSON take one pass over their texts, in place of one over their dictionaries. It was not timed.

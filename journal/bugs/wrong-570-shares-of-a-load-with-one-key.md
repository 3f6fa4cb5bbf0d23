# wrong-570: Of two shares of a load with one key, either record won

**Found by** an independent reviewer (a model), as a contradiction between two pages of the docs.

**How it showed.** `load_share` gave another table than `load`, from files with a repeated key.

**Cause.** The later page wins, and the shares' page numbers were interleaved: a commit wanted them without a gap, and no share knows how many pages the others have.

**Fix.** A load may have several series of pages, each from a multiple of 2^32 and without a gap. Each share has its own, in the files' order. Commands from before the upgrade keep their outcomes.

**Not chosen.** Counting each share's pages first would pack all records twice, and make every share wait for those before it.

**Test.** `test_of_shares_with_one_key_the_later_record_wins` in `test_parallel_loads.py`.

**Cost.** None in speed: the empty pages that filled the gaps are gone. All shares need the new client, which needs nodes of 0.5.

# wrong-1900: A saved ranking is not sorted

**Found by** two independent testers (models), one of them with random saves that were compared with a model of the table.

**How it showed.** A job returned `sorted(spent.items(), key=...)` for 350,000 accounts, and was saved without a `key`. Position 0 of the table was account 0, and not the top spender.
There was no error, and `run` of the same function was right. `list.sort`, `most_common()` and a step of -1 did the same. Release 0.5, whose driver read every saved result, was right.

**Cause.** A held list is in the order of its scratch table's key. For most lists that key is the position column, but a sorted list has the key (sort key, position), where the position is still that from
before the sort. The pass that prepares rows for a save ordered them by the position column alone, which undid the sort. A comment on `HeldCollection::in_order` said that positions rise with the key, which is false for such a list.

**Fix.** The pass no longer reads the position column. It counts the rows as they lie, as the copies in `collections/held/arrange.cpp` do, so it cannot matter how a list came by its order.
Ranking the list first would also have worked, at the cost of one more copy of it. The other readers of that column were checked: each either looks at `in_order` or ranks the list first.

**Test.** `test_a_rearranged_list_is_saved_in_its_new_order` in `tests/system/test_saving.py` saves thirteen kinds of list, of which six were wrong.
The older test sorted only records, which take another path.

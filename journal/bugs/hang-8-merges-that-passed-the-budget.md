# Merges passed the node's memory budget

Found by independent testers (models); the wide table by the developers (models), while testing the budget of writes.

## How it showed

A record of 1 MiB that was rewritten 1,500 times took a node to over three times its budget. By reading, 4 GiB or a million versions of one key made every
compaction fail. 24 versions of a table of 1,000 columns took 917 MiB of 512.

## Causes and fixes

- All versions of a key share a block, and merges joined them without limit. The planner now merges only layers whose largest blocks together fit, in bytes and
  in records. Two layers whose old versions have expired may always merge, so the backlog shrinks again. Letting a key span blocks would have changed every reader.
- A dictionary hid the size of equal versions, so a block now counts them.
- A block's size was checked every 64 records, which may be 1 GiB. Large fields are now checked one by one.
- A merge built its whole output in memory. It now writes pieces, which the format already allowed.
- Each column of each input took two buffers of 19 KiB. A merge's are now as small as its blocks.
- Choosing where to split such a range encoded its newest writes on the event loop. It now leaves large ones out.

The rewritten record now peaks at 340 MiB of 1,024, and the wide table at 380 of 512. The tests are `HotKey.*` and `Merges.*` in `tests/storage`, and
`test_many_versions_of_wide_records_are_merged_within_the_budget`.

## Cost

A hot key's range has more layers until its versions expire. A range of many large blocks is merged in several steps, and so rewritten more often.

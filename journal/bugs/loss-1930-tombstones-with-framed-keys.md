# loss-1930: Tombstones with framed keys deleted nothing

**Found by** an independent tester (a model). 0.5 has it too.

**How it showed.** Values were JSON, and Kafka's keys came from a schema registry or were Kafka Connect's `Struct{id=ann}`. Each tombstone deleted a key that no record had, with no stop or reject.

**Cause.** Any bytes passed for a `str` key's bare text. Nothing compared a record's Kafka key with the key in its value. So a topic that is keyed by another number, such as the account, would delete the wrong record.

**Fix.** The log notes for each partition whether its last record with a Kafka key would be deleted by a tombstone with that key. While not, a tombstone is a record that does not fit, unless its key is a JSON object, which names its columns.
Records with values always pass, so a topic that has other keys and no tombstones runs as before. Bare text that begins with a zero byte never fits, since a tombstone may come first.

To look for the key in the table would not do, as deleting an absent key is ordinary. To keep the note in the reader would let the tombstone pass at the next connection, 10 s later. That is what happens until the upgrade from 0.6 is finished.

**Cost.** One more record is parsed for each partition of a batch, and before each tombstone that follows a value. Protocol 7 adds a field to a stream and to a step of its offsets, and a question for it: the first try left that out, as answers keep the format of 0.6, and a new reader forgot.

**Tests.** `test_a_tombstone_stops_where_kafkas_keys_are_not_the_tables` and `test_a_framed_key_is_no_bare_text` in `test_streams.py`.

# loss-2287: A stream that is added again forgets that Kafka's keys are not the table's

**Open in part.** Found by an independent tester (a model), in the fix of loss-1930.

**How it shows.** With keys such as `Struct{id=ann}`, a tombstone must stop its partition. It deletes nothing, in silence, if it is the first keyed record that the stream sees.

**Cause.** The stream knows from its last keyed record. That knowledge now outlives a reader, once the upgrade from 0.6 is finished. But it is neither in what a removed stream leaves, nor in a backup.

**Not yet tried.** Work it out from the record before the start offset, which the reader already fetches as its anchor. That would cover an unfinished upgrade too.

**Test.** `test_a_tombstone_stops_a_stream_that_was_added_again`, an expected failure.

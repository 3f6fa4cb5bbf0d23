# hole-1140: A reject that was deleted and purged was written again

**Suspected by** a reviewer (a model), from the code, and then shown. 0.5 has it.

**How it showed.** The stream's table had no majority, so a batch's rejects committed and its offsets did not. A reject was deleted. The next reader wrote it again.

**Cause.** A write has one table, so rejects commit first, and writing them twice was taken to be harmless.

**Fix.** Their commit notes the offset and checksum of each one's record in the log, until the offsets pass it. A reader leaves those out, and the log refuses a second note. A batch has at most 4,096 rejects, which bounds the notes.

| other way | why not |
|---|---|
| end the batch at each reject | two commits for each bad record |
| note only the last offset | after a change of `--ignore` or a truncation, a record below it can be bad for the first time, and would be lost |

**Tests.** `test_an_erased_reject_is_not_written_again` and `test_many_rejects_are_each_written_once` in `test_stream_secrets.py`, and `ARejectIsWrittenOnceThoughItsBatchIsReadAgain`.

**Cost.** 16 bytes in the log for each reject.

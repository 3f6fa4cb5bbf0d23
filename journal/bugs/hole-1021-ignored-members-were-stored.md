# hole-1021: Members that a stream ignored were stored after all

**Found by** an independent tester (a model). 0.5 has it.

**How it showed.** With `--ignore pan`, one new member of a producer put every card number into the rejects. And a restored stream that was added with the printed options stored them in the table.

**Cause.** A reject had the whole message. A backup had only a stream's offsets.

**Fix.** In a reject's key and value, each member of that name is null, at any depth, since an envelope is a common reason for a reject. The text is edited in place, as parsing and printing would round numbers and drop repeated members.
Anything but a JSON object is left out, as a bare key or a cut message may be the very number. Backups have `stream_options`, which `restore` prints.

**Not chosen.** To stop at a message that cannot be cleaned. One stray byte would then stop a stream that was given rejects so that it never stops, and the reject still names the message's offset.

**Tests.** `test_a_reject_keeps_no_ignored_member` and `test_a_restored_stream_leaves_out_what_it_did` in `test_stream_secrets.py`.

**Cost.** With `--ignore`, the topic has the only copy of a message that is not JSON. For a backup of 0.5, `restore` can only say that it does not know the options.

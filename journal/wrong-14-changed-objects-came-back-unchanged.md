# A changed object came back as the client's unchanged one

**Found by** an independent tester (a model). It came with [the fix to wrong-14](wrong-14-results-come-back-changed.md), and was in no release.

**How it showed.** A job filled a histogram whose bins were an `array` or a `bytearray`, and returned it: all zeros. And a sweep that changed one object between
`submit`s found its last value in every result.

**Cause.** A sent object comes back as itself if the job has not changed it. That was judged by the description with which the two sides compare what was
sent, which must read alike in every Python, and so says nothing of what is inside the library's objects. Nobody asked whether the client had changed it.

**Fix.** `_Watch` in `packing/support.py` adds what pickle would store of each library object, or else its identity. Both sides use it. An object that the
client has changed since comes back as a copy.

A record that the job had put into such an object raised a `TypeError`, as it only passes for a dict. It now counts by its identity.

**Still open.** Objects past the first 4 million characters of description come back as copies, and a table that they share counts for each.
And a list that such an object holds is copied if the result also names it by itself.

**Tests.** The last five of `tests/client/test_returning.py`.

**Cost.** The client describes such objects once more as it packs, up to 4 million characters, and again when one is in a result.

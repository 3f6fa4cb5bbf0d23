# A changed object came back as the client's unchanged one

**Found by** an independent tester (a model). It came with [the fix to wrong-14](wrong-14-results-come-back-changed.md), and was in no release.

**How it showed.** A job filled a histogram whose bins were an `array` or a `bytearray`, and returned it: all zeros. And a sweep that changed one object between
`submit`s found its last value in every result.

**Cause.** A sent object comes back as itself if the job has not changed it. That was judged by the description with which the two sides compare what was
sent, which must read alike in every Python, and so says nothing of what is inside the library's objects. Nobody asked whether the client had changed it.

**Fix.** `_Watch` in `packing/support/originals.py` adds what pickle would store of each library object, or else its identity. Both sides use it. An object that the
client has changed since comes back as a copy.

A record that the job had put into such an object raised a `TypeError`, as it only passes for a dict. It now counts by its identity.

**Parts, and many objects.** Other independent testers (models) showed three more cases. After `return p, p.items` the list was a copy, though `p` was the client's own.
Objects past 4 million characters of description came back as copies, as a table that they share counted for each. And so did objects that were sent in a set or a `partial`.

Each object is now described by itself, with the objects that it holds as numbers, and is unchanged if it and they are. That is linear, so the limit is gone.
What an individual holds has a name too. Pickle asks `reducer_override` about no plain list, so those names go as persistent ids, each with a copy for a client that lacks the part.

An attribute that the job pointed at another object that looked the same, such as a sentinel, passed for unchanged. The numbers tell those apart.
An unchanged object that held a pattern or `len` was refused, as the client could not rebuild the copy that came with its name. Such an object now comes by its name alone.
Reading a `cached_property` counts as a change. Leaving out immutable cached values was tried, and lost those that the job had computed from the data. A set's order counts too.

**Tests.** `tests/client/test_returning.py`.

**Cost.** The client describes such objects once more as it packs, and again when one is in a result. Sending and returning 5,000 took 2.3 and 2.6 s, for 2.0 and 2.2 s before.

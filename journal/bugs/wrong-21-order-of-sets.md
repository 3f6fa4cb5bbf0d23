# Sets of strings had another order than in the client

Found in the project's own documents, and shown by an independent tester (a model). With a random hash seed, `", ".join(RISKY)` and the winner of a tie in `max(set(seen), key=seen.count)` differed.

A set that the client sends [now keeps its order](../order-of-sent-sets.md), which `tests/system/test_sent_sets.py` shows.

**Still open: sets that the job builds.** They need the client's hash secret in every process of the job.

- Changing the secret in a running interpreter was tried. A dict then no longer finds its own key, and `hasattr({}, "get")` is false for a computed name, since every table was built with the old one.
  Drivers and workers are forked from an interpreter that has already started, so each client process would need one of its own on every node.
- Sending the secret, and giving each set of strings a twin under it, was built and taken out. The driver can work out the client's hashes, but a set's order also follows from the order in which its members came, which CPython forgets.
  We see that for `set(a_list)`, and not for a comprehension, a display or a pass. Of five ways to build a set, two then had the client's order. Worse, `list(set(s)) == list({x for x in s})` became false, which it is in no CPython.
- The secret would still not do for None before 3.12, or for any object that hashes by its address. The client's own order then changes from one run to the next, so there is no one answer to match.
- Refusing a job in which such an order can show would refuse everyday jobs such as `list(set(names))`. The release answers those as CPython does under `PYTHONHASHSEED=0`, as it promises, and no two runs of such a client agree with each other.

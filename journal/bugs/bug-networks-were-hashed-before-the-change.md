# A global set of IP networks lost its members

Found by an independent tester (a model), in [the fix that follows a newer client's hash of networks](wrong-20-flags-and-patch-releases.md). No release had it.

**How it showed.** From Python 3.11.17 or later, `seen - BLOCKED` took nothing away, and a global dict with networks as keys got the job refused.

**Cause.** The statement that changes the hash was added after the job's plain values, which had been built with the cluster's own.

**Fix.** Statements that make the library follow the client come before all else, in a unit of their own (`Units.add_setting`).

**Test.** `global_sets_and_dicts_of_networks` in `tests/client/versions.txt`. **Cost.** None.

The same tester found three rare differences that stay under wrong-20: a CSV field whose own `__str__` has a carriage return, IPv4-mapped interfaces, and a scoped address's `reverse_pointer`.

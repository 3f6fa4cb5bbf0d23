# The documents disagreed with each other

**Found by** an independent reader (a model), who listed 19 disagreements, and 17 places where a page promises less than the project set out to.

**Where the system was at fault,** it was fixed under that bug's own name: a save that lost its node left an empty table (loss-1), old disks began second
histories (loss-10), records in a job were no dicts (wrong-17), and newer Pythons' differences went unnoticed (wrong-20). What is left of those, and of
the weaker promises, is among the [known issues](../../docs/known-issues.md).

**Where a page misdescribed right behaviour,** the page was corrected:

- A request that is too large is `InvalidInput`, with status 413, as the release's tests and its HTTP page have it. The client's page said `LimitExceeded`.
  Changing the error was not chosen: that one has status 429, which tells HTTP clients to try again later.
- A job may read second tables. A dead node is removed by itself. Connections past their limit are closed, and jobs past theirs wait.
- `Unavailable` and `LimitExceeded` have more causes than the guarantees listed, and `job_memory_bytes` does not count page files.
- The limits of loads and presplits stand with the others. The client needs the program for text files. Changing `builtins` is refused.
- Nodes need Linux 5.14 for `MADV_POPULATE_READ`, a release later than Landlock.
- Each page of figures names the release that it measured.

**Test.** `tests/system/test_docs.py` runs the pages' examples and checks their links, settings and options. No test compares their sentences.

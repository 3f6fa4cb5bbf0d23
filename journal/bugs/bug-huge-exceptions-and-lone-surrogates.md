# Huge exceptions passed the node's budget, and saving a lone surrogate gave `Internal`

Leads of an independent tester (a model).

- Six jobs that each raised 20 MiB of control characters took a node of 1 GiB to 1.9. The message was held as itself, in the traceback, and in JSON at six bytes a character.
  Cutting those texts at 1 MiB brought the node to 0.5 GiB, and was undone: release 0.2 gives the whole message, and `test_large_results_in_every_form` asks for it.
  The memory is [now reserved](hang-8-bursts-of-large-requests.md#three-more), as a result's is.
- The error for a text that is not Unicode was one that only passes expected. A save now answers `InvalidInput`, with the cause.

Tests: `tests/system/test_odd_outcomes.py`. The lead about small `import` bodies that unpack to much had been dealt with: their size is reserved before they are unpacked. Eight of 8 KB, each 250 MiB unpacked, took that node to 0.4 GiB.

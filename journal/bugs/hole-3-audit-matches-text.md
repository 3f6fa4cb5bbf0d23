# A job could be hidden from the audit, or shown to another user

**Found by** an independent tester (a model), reading the code.

**How it showed.** A job with a second table `source` under the parameter `action` was in no listing. One with a table `ann` under the parameter `user` was shown
to ann. No event named a table that was saved to, and `audit --table` missed jobs that read it as a second table.

**Cause.** The search looked for `"user":"NAME"` anywhere in a line, and a job's second tables are members of a nested object.

**Fix.** Text only rules lines out; the rest are parsed and matched on their own fields. A job's event has `saved_to`, and counts for each table that it names.

**Test.** `tests/system/test_audit.py`. **Cost.** A search parses the lines that hold the name somewhere, not only those that match.

# loss-1921: The runbook for lost ranges undid newer writes and deletes

**Found by** an independent tester (a model), who followed it as printed while writers went on.

**How it showed.** After the give-up, a balance was set to 0 and a record was deleted. Step 4 appended the backup's records: the balance was 100 again, and the deleted record was back.

**Cause.** `append` replaces records, and nothing could add only the keys that nobody had touched. A job cannot see a delete, and merges forget one after two minutes. Clients that have been retrying write the moment that the range is back, so this was the usual case.

**Fix.** Step 4 is now `chunkwise refill`; see [what giving up keeps](../what-giving-up-keeps.md#putting-records-back).

**Tests.** `test_refill.py`, and `test_runbooks.py`, which takes the commands from the page.

**Cost.** Deletes of given-up keys stay in the files until the table's next purge.

# Receipts of small tables say `parallel` too readily

**Found by** the project's own documents ([unseen jobs](../unseen-jobs.md)). **Partly open.**

**How it shows.** `parallel` means that no work for each record ran in one place. A loop that appends a float for every record is `partly` on
150,000 records, and `parallel` on 2,000. A digest that never forgets its start is `partly` when 2,000 records are cut into pieces of about 250, and
`parallel` when they make two pieces. Only the receipt is wrong.

**Causes.** `PassStage::judge` overlooks the driver's work until there are 100,000 items of it. And `Chain::serial_records` counts waiting only after
three repairs, which so few pieces never need.

**Tests.** `tests/differential/test_receipt_modes.py` has both, the first as an expected failure.

**What failed.** Lowering the 100,000 to 100 mends the first example and not the second. It also fails 39 of the 197 tests of cases, documented jobs and
workload jobs, which run on small tables. They were not gone through one by one. On a small table, state of a bounded size can look like work for each
record, so the verdict probably has to come from the plan as well as from counts.

Saying `partly` whenever every record after the first piece was run again mends the second example. But it says so of state that composes too, since a few pieces never need a forecast: two
tests of hot keys failed, and 9 of the 600 unseen jobs changed on 1,500 records. A table in one piece gives no evidence either way.

A verdict from the plan was tried for the first cause: `partly` if a sink keeps every call, has one for half the records, and is of no log that could be held. A list with a second holder then got
`partly` at 2,000 records as at 200,000, and none of the 600 unseen jobs changed. A plain list stayed `parallel`, rightly: a real cluster holds it at any large size, which the test's runner does not.
It was not kept, because seven tests of the language and of outputs ask for `parallel` of loops that print or keep something for each record, and it leaves the second cause as it is.

A fourth attempt asked the forecaster at the first repair of up to three pieces, and said `partly` if no rule explained the carry and a third of the records had waited. No written case changed, but neither did
the open test of the digest. It was not kept. A trace later showed why: that run has four links, not two, and ends after two repairs.

**The second cause is fixed.** With fewer than three repairs, a pass is `partly` if most records have waited, and lie in links whose two runs fit no rule of the forecaster. That changes no repair.

For the first, no verdict tried so far satisfies both the open test and those that ask for `parallel` on small tables. A fix has to begin by deciding, for each of the latter, what it gets on a large table.

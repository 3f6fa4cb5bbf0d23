# Checking counts, heads, samples and failing records

**Problem.** These had tests on a healthy cluster alone, and no stated guarantee.

| check | how | why |
|---|---|---|
| the history checker | compares each with the rebuilt snapshot, and has its own copy of the sample's hash | comparing a sample with an earlier read of it would pass one that is always wrong |
| the simulator | the model checks a job's listing of a sample. Other nodes' count, head and failing record must agree with that listing | the model cannot judge a bare number while batches are in doubt |

Both use a client of their own, in seeds and a test that nothing used before, so every older run is as it was.

Writing the guarantee showed one limit. The record is read after the job has raised, and that read can fail. The exception is right without it, so it is not turned into an error, and both checks permit a missing record.
In one run of 20 s with five faults, all 166 exceptions had theirs.

## A save has no digest

| option | verdict |
|---|---|
| hash its pages as they are staged | not built. Their cuts and order depend on the plan, so an auditor's second run could give another digest for the same records |
| add up a hash of each record | not built. It is a further pass over all pages, on the one node that stages them |
| **say what identifies the result** | the event has the job's inputs, and a job on the saved table at a tag has a digest |

# Several loops, one scan

**Problem.** A dashboard is often written as five reductions over one source. Each took a pass, and over a deferred list each computed that list again.

## Where to join them

Only the last was built.

| design | why not |
|---|---|
| run two plans on each batch in a worker | the second loop has no frames or values until CPython gets to it, so there is nothing to lower |
| rewrite the source, and start the job again without that if a check fails | a source that turns out to be a short list is common, and the passes before it would be repeated |
| **add one loop in front, and leave the members in place behind a test** | chosen. A failed check costs nothing but planning |

The source shows only that the members use none of each other's names. Whether they are really apart comes from the plan of the joined loop: every variable is a constant or a
member's own, none shares an object, and nothing is printed or carried. Statements between members may still change what a later one reads, as through an alias, so its
result is taken only if those values are unchanged. The order of exceptions is left to one rule: a job that raises after sharing runs again without.

A loop with a carry is left out, since it would cost the others their filter and repeat them in its repairs. So is a Counter of which only `most_common(k)` is taken,
whose own pass sends only [its leaders](leaders.md).

## Figures

Processor time of the whole cluster on 8 million payments, [side by side](each-switch.md), as medians of eight runs.

| job | passes | ns a record without | with |
|---|---|--:|--:|
| five reductions over the table | 5, then 1 | 16.1 | 11.8 |
| four over a long list | 5, then 2 | 21.0 | 19.3 |
| two loops | 2, then 1 | 14.2 | 12.6 |

That is less than I expected: the members' own work stays, and they have few columns in common. **The wide set hardly gains.** Nearly every second loop there needs the
first one's result, and `outage_blast_radius`, which I wrote this for, has a list short enough to be built (10.0 and 9.9).

Of 2,100 random jobs with aliases, exceptions and prints between their members (`random_neighbours.py`), 1,347 shared a scan, and all gave CPython's answer.

Not shared: loops in a helper, and a reduction that is repeated for each of several values.

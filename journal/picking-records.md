# A safety net for loops that cannot be split

**Problem.** Eight of the wide set's 126 jobs ran in the driver, and they were over a third of the everyday mix's processor time. Each had its own cause, and a new
batch will have others. Yet `audit_sample_csv` wanted one record in several thousand: 750 ns a record went on reading the rest into CPython to fail an `if`.

There was a filter plan already, but only for a loop that had been analysed whole. Code that the analysis cannot see may change anything, the guards' own inputs included.

| option | |
|---|---|
| Prove that the unseen code leaves the inputs alone | only reasoned about. It takes a list of harmless library calls, which is what the net is meant to do without |
| Check the inputs once, at the end, and start again if they differ | wrong. A flag that is set at one record and cleared at a later one passes, and the records between were skipped |
| Check after every picked record, by value, as deferred lists do | only reasoned about. It copies every container and class each time |
| **Check after every picked record, by identity** | a dict by its version, other containers by their pointers, and the Decimal context by its bytes |

The analysis is then only a way to guess well. It cuts each path at its first step that writes, reads what is written, or cannot run, and infers the rest afresh.
It lists the inputs before it normalises, since normalising may build a value into the program. When an input does change, that variable is added to the written ones, and
the rest of the table is picked again.

**The old filter went.** It needed taint analysis, boxed each record, and had a fallback plan for too many picks. Picks are now typed rows that
stay in a scratch table if they are many. One thing was lost: a parallel plan whose exit lies in a later stage no longer tries a filter first.

Picking reads the whole table, where a loop that wants ten examples had read one page. So a loop that can be left, or that yields to library code, first gets 4,096 records in order.

## Writes to text buffers

Picking does nothing for a loop that also counts every record. But `print` was already lowered as an append to a list, and a csv writer on a `StringIO` is no different.
Those writes now share that list. The loop cannot tell, because any other use of such an object is a stop, and the writes are made before the driver runs that record.
A row with anything but scalars starts the job again, since an object's `__str__` would run late.

## Figures

4 million records, 3 nodes on 4 threads of an AMD EPYC VM whose other threads were overloaded. Switches off and on alternately, three times. Wall time in ms.

| job | neither | `picked_records` | `logged_output` |
|---|--:|--:|--:|
| `audit_sample_csv` | 1,925, 2,351, 2,369 | 53, 58, 65 | 45, 50, 54 |
| `labelling_sample`, a seeded reservoir behind a filter | 494, 568, 582 | 144, 158, 164 | does not apply |
| `writerows` of a filtering generator | 1,487, 1,664, 2,280 | 53, 64, 64 | does not apply |
| a count of all records, and `writerow` for a few | 1,525, 1,721, 1,971 | does not apply | 63, 80, 92 |

## What is left

- A loop that draws a random number for every record has no guard, and takes 130 ns a record.
- Watching a set or list costs about 4 ns a member for every pick, and picking is given up where that passes 300 ns a record. That ruled out blocklists, so one that a single
  variable holds and only searches is not looked into (`sealed.h`). With 10,000 members, a job fell from 581-666 ms to 103-134.
  One that is a global or an attribute, or is passed to a helper, still is.
- A loop with effects of its own still makes eight passes that stop before it is picked. I tried giving up after three stops in the first
  thousandth of the table. It never applied to `labelling_sample`, whose first stop comes only once its reservoir is full, and I took it out.

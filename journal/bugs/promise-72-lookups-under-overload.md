# An overloaded cluster refuses a function's lookups with its scans

**Partly fixed.** [A check of histories](../histories-with-cut-links.md) found it.

**Cause.** A job is refused on arrival if its code has always had to queue since the refusals began. One refused call was enough to condemn all others, whatever their parameters.
None of those then ran, so none could show that it was quick.

**Fix.** One call speaks only for calls with the same table and parameters. The code as a whole is judged once two different calls have queued.
`test_a_lookup_is_answered_while_scans_by_its_function_are_refused` failed in its one run before, and now passed 7 of 8 on a very busy machine. It keeps its mark for the eighth.

**A second cause.** That lookup was let in, and refused after it had waited for about 2 s. In three more runs most lookups took 10 to 50 ms, but the slowest of each took 1.8 s,
all of it in its one round, whose piece ran for about a millisecond at most. My guess, not checked, is that the queue does not always take it for a lookup:
`is_lookup` goes by the planned cost times the program's pace, which the scans share and which each piece changes.

**Cost.** In each spell of overload, a function's other calls get a driver until a second one has been refused. That was not measured.

**Left at first.** If the scans' parameters varied, which is usual among many users, lookups were refused as before: `test_a_lookup_is_answered_while_scans_with_various_parameters_are_refused`.

| option for the rest | against it |
|---|---|
| judge only exact repeats on arrival | without refusals on arrival the rate under overload [fell from 19.0 to 9.4](../order-across-users.md#overload), and varied scans would have none |
| let one new call of each function through at a time | scans would nearly always have that place |
| judge a new call at its first round, when its keys are known but nothing is compiled | probably right. Each refusal then costs a driver's start, so it needs that benchmark on a quiet machine |

## Lookups are no longer refused with the scans

**Only exact repeats are judged on arrival**, the first option. The third would cost a driver for each refusal too.

**The guess was right.** A plan counts whole blocks, so one record of a dear program was taken for 4,096 and queued like a scan. A holder now counts the records of such a share,
on another thread, if it wants only part of a range and is planned at up to 50,000 (`jobs/few_records.h`). A quick piece of so few records no longer changes the program's pace.

One node with one worker, 20 scans a second with various parameters, a timeout of 6 s, one run each:

| | scans answered | timed out | lookups answered | their median | their slowest |
|---|--:|--:|--:|--:|--:|
| before | 92 | 12 | 83 of 100 | 1.49 s | 2.44 s |
| after | 93 | 0 | 100 | 0.02 s | 0.11 s |

**Test.** `Sharing.ALookupPassesTheRefusedScansOfItsOwnDearProgram`. It fails without the count, and it fails if calls are judged by their code alone.

**Cost.** Each refused call with new parameters costs a driver. Where jobs are so small that drivers are much of their cost, that [once halved](../order-across-users.md#overload) the rate under overload. That benchmark was not run again.

**Still open.** The two tests in `test_open_limits.py` passed when they had three cores to themselves. With six of them and a cluster of seven nodes on those cores, 9 of 18 failed: no lookup was refused, but one missed its 4 s,
mostly before its loop had begun. So they keep their marks. Nothing is known of a new call until its driver has run.

# promise-823: A cancelled save was made after its node had stopped

Found by reading the code, as the rest of promise-814. A cancel answered `cancelled`, and the save's node was killed. The next attempt, as a client sends it that has missed the report, made the save on another node.

**Cause.** The log ended only the attempts until the cancelled one.

**Fix.** A cancel is confirmed only once the log has ended all attempts of that call. If another has made the save by then, it answers `done`.

**Not a bug.** If the log is away, the cancel gets `OutcomeUnknown`, and says that the job may go on. A retry may then make the save.

**Test.** `test_stopped_saves.py`: `test_a_cancelled_save_is_not_made_by_a_client_that_missed_its_report`.

**Cost.** One more entry of the log for each cancelled save. The retry is refused with `InvalidInput`, not `Cancelled`. Not timed.

# promise-680: A refused change stayed on the audit record as 202

Found by a model, by reading.

**How it showed.** A purge waited for a job and was then refused. After more refusals had filled the record, its event had the status 202, which says that it may have been made.

**Cause.** A slow request has one line for its arrival and one for its answer. Refusals have a share of their own, so the answer was pushed out and the arrival stayed.

**Fix.** Thinning out first drops the arrivals of all requests that have an answer.

**Test.** `test_a_refusal_that_is_pushed_out_leaves_no_change_in_doubt`, in `tests/system/test_audit_bounds.py`. It failed without the fix.

**Cost.** Thinning out reads the files once more, without parsing them, on a thread that no request waits for.

# hang-648: The check of old rejects can outlast its request

**Found by** reading the fix of hang-645. It is open.

**How it showed.** With 60 rejects and a broker that gives one a second, `stream add` times out.

**Cause.** The whole check runs inside one request, and keeps no progress. It also goes on after the request has ended. No fix was tried, for lack of time.

**Test.** `test_old_rejects_may_take_longer_to_check_than_a_request_may_last` in `test_stream_doubts.py`, expected to fail.

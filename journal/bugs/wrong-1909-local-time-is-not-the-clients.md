# wrong-1909: A client outside UTC gets other days than its local run

**Found by** an independent tester (a model). **It is open.**

**How it showed.** A client in New York counted records by `datetime.fromtimestamp(t.at).date()`, and got the days of UTC, with no refusal. The guide said only that local time is UTC.

**Cause.** Drivers and workers run with `TZ=UTC0`, and native code takes that for granted in `fromtimestamp`. The client sends its Decimal context, but not its zone.

**No fix has been tried yet.** Refusing by the words of the source would refuse `t.ts.timestamp()`, which is right for an aware time, and miss a library's use of local time. The way that looks right:
send the zone as a setting, carry it in `ClientPython`, have `follow_client` set it, and keep a loop out of native code if inference finds that it may use local time under another zone.

**Test.** `test_local_time_is_the_clients` in `tests/system/test_local_time.py` is expected to fail.

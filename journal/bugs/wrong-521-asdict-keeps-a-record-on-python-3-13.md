# wrong-521: `asdict` kept a record on Python 3.13

**Found by** an independent tester (a model), who ran the client's tests [on the defaults](../weakened-tests.md).

**How it showed.** In an environment with Python 3.13, `dataclasses.asdict(Alert(t))` came back with a `SimpleNamespace` where CPython gives a dict.

**Cause.** A record only poses as a dict. `asdict` asked `isinstance` until 3.12, and now goes by the true type, so it copied the record.

**Fix.** From 3.13 on it is given a real dict for each record, in the way that `pprint` is. `astuple` still asks `isinstance`.

**Test.** `test_a_record_acts_as_a_dict` on the default cluster, which fails on 3.13 without the fix.

**Cost.** One more call for each value that `asdict` meets in plain Python on 3.13. It was not timed.

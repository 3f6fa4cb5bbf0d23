# A record is no real dict

**Found by** an independent tester (a model). **Still open.**

**How it shows.** A change to `copy.copy(t)` or `copy.deepcopy(t)` is refused. `dict.get(t, ...)`, `fromkeys` and a subscript of a record that was pickled and
loaded raise, as the job's own exceptions. All work on scanned records.

**Cause.** A record only poses as a dict, its copy is the record itself, and it is pickled as a `SimpleNamespace`.

**Test.** `test_a_record_is_a_real_dict`, an expected failure.

**Not tried yet.** A copy could be the dict that `type(t)(...)` makes. But the analysis takes a record's copy for the record, the splitter's own code deep-copies
values that hold records, and programs expect a returned copy to be a `SimpleNamespace`. Each needs a change first.

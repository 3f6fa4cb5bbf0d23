# A record was no real dict

**Found by** independent testers (models). All of these worked on scanned records.

| how it showed | cause | fix |
|---|---|---|
| a change to `copy.copy(t)` or `deepcopy(t)` was refused | a record served as its own copy | the first such change starts the job again as plain Python, where copies are real dicts |
| `dict.get(t, ...)` and `fromkeys` raised | a record only poses as a dict | `dict`'s own methods are given its fields (`cpython/record_dicts.cpp`) |
| a subscript raised after `pickle.loads(pickle.dumps(t))` | every pickle had a `SimpleNamespace` | only a result's has |
| a record could be a key in a job, and raised `TypeError` in a local run | only a job's records hashed | scanned records hash by their key too |

Real copies in every job were only reasoned about: the analysis takes a record's copy for the record, and the splitter's own code deep-copies values that hold records.
A `TypeError` in the job would have ended programs of the release that keep records in sets, which its guide allows by calling two records equal if their keys are.

**Tests.** `tests/client/test_record_uses.py`.

**Cost.** A job that changes a copy runs in no pass; with `dict(t)` it does. A job that names `copy` and changes a record itself is refused only on its second run.

## Two more of the kind

| how it showed | cause | fix |
|---|---|---|
| `t \| OrderedDict()` gave an `OrderedDict`, and `t == x` asked `x` first | a plain dict stood in for the record, and Python asks a subclass of the left operand's class first | a record dict stands in. The rewrite `whole_records` had the same fault, which only the new test showed; it now leaves such a union alone |
| `eval(text, t)`, `type("Row", (), t)` and `x.__dict__ = t` raised a `TypeError` that the job could catch | C code checks for a real dict | refused |

Hooking each such function would have been a list of forms again. All of them end in a `TypeError` that says that a dict was wanted and a record given, so the making of that error is what refuses the job. `eval` does not name what it got, so another mapping as its globals is refused too,
where CPython raises. Two of the three would change a scanned record anyway.

"""Each check can fail: a small record that keeps every promise, doctored in one place at a time."""

import pytest

from . import checker, record

A, B, C, D, E, SHARED, OTHER = ([account, 0, account] for account in range(1, 8))


def row(key, batch, amount=1.0, status="ok"):
    return [*key, batch, amount, status, None]


def sound_record():
    """Operations by name. One runs each second, unless it gives its own times."""
    a1, b1, c1 = row(A, 1, 1e16), row(B, 1, 1.0, "declined"), row(C, 1, -1e16)
    b2, d4, e4 = row(B, 2, 3.0, "declined"), row(D, 4, 0.0), row(E, 4)
    shared, other = row(SHARED, 7), row(OTHER, 7)

    def write(batch, rows, **rest):
        return dict(kind="write", id=batch, rows=rows, witness=rows[0][:3], **rest)

    def get(key, snapshot, found, at=None):
        return dict(kind="get", key=key, snapshot=snapshot, found=found, at=at)

    def scan(snapshot, found, **rest):
        whole = {"kind": "scan", "from": None, "before": None, "at": None}
        return dict(whole, snapshot=snapshot, found=found, **rest)

    def job(name, parameters, at=None, **rest):
        return dict(kind="job", job=name, parameters=parameters, at=at, passes=[], **rest)

    def tied(batch):
        rows = [row(SHARED, batch), row(OTHER, batch)]
        return write(batch, rows, snapshot=50, start=15.0, end=16.0)

    unavailable = dict(error="Unavailable", message="range 3 of history has no majority")
    unknown = dict(error="OutcomeUnknown", message="")
    filled = dict(changed=[[1200, 7]], missing=[1201], fills=[[1], [0]])
    statuses = "{'ok': 2, 'declined': 1}"
    ops = {
        "options": dict(kind="options", retention_seconds=15),
        "first": write(1, [a1, b1, c1], snapshot=10),
        "overwrite": write(2, [b2], snapshot=20),
        "older": get(B, 19, [b1], at=19),
        "sum": job("float_sum", {"scale": 1.0}, at=10, snapshot=10, answer="0.0"),
        "statuses": job("count_by_status", {"least": -1e17}, snapshot=20, answer=statuses),
        "refused": write(3, [row(E, 3)], **unavailable),
        "unknown": write(4, [d4, e4], **unknown),
        "not yet": get(D, 29, []),
        "arrived": get(D, 30, [d4]),
        "whole": scan(30, [a1, b2, c1, d4, e4]),
        "delete": dict(kind="delete", keys=[A, C], witness=A, snapshot=40),
        "no snapshot": get(A, None, []),
        "resend": dict(kind="resend", of=1, snapshot=10),
        "lost": write(5, [row([9, 0, 9], 5), row(B, 5)], **unknown),
        "tied": tied(6),
        "tied too": tied(7),
        "winner": get(SHARED, 50, [shared], at=50),
        "winner again": get(OTHER, 50, [other], at=50),
        "clock": job("reads_clock", {}, error="Refused", message="no clock"),
        "expired": dict(kind="get", key=A, at=10, error="SnapshotExpired", message=""),
        "healed": dict(kind="healed", nodes=["n"]),
        "closing job": job("count", {}, node="n", closing=True, snapshot=50, answer="(5, 24, 5)"),
        "closing write": write(8, [row(A, 8)], nodes=["n"], closing=True, snapshot=60),
        "last": scan(60, [row(A, 8), b2, d4, e4, shared, other], closing=True),
        "amend": dict(kind="amend", key=1200, version=7, snapshot=70),
        "remove": dict(kind="amend", key=1201, version=None, snapshot=71),
        "backfill": dict(kind="backfill", group=0, saved=300),
        "audit": dict(kind="audit", snapshot=80, **filled),
        "repaired": dict(kind="layout", ranges=2, short=0, leader="n", down=[], closing=True),
    }
    return {
        name: dict(id=100 + second, via="http", timeout=9, start=second, end=second + 0.5) | op
        for second, (name, op) in enumerate(ops.items())
    }


def check(ops):
    return checker.check(sorted(ops.values(), key=lambda op: op["start"]), processes=1)


def test_a_sound_record_passes_and_every_read_is_compared():
    report = check(sound_record())
    assert not report.violations, str(report)
    assert +report.figures["reads"] == {
        "get: exact": 6,
        "scan: exact": 2,
        "job: exact": 3,
        "at an older snapshot": 4,
    }
    assert report.figures["batches"]["unknown: never applied"] == 1
    assert report.figures["batches"]["unknown: applied, at a known snapshot"] == 1


def change(**fields):
    return lambda op: op.update(fields)


def put(index, new_row):
    return lambda op: op["found"].__setitem__(index, new_row)


def succeed(**fields):
    def doctor(op):
        del op["error"]
        op.update(fields)

    return doctor


DOCTORED = {
    "a write is lost": ("last", lambda op: op["found"].pop(0), "scan_answer"),
    "an overwrite is lost": ("whole", put(1, row(B, 1, 1.0, "declined")), "scan_answer"),
    "a write shows early": ("older", put(0, row(B, 2, 3.0, "declined")), "get_answer"),
    "a deleted record returns": ("no snapshot", change(found=[row(A, 1, 1e16)]), "get_answer"),
    "a refused write shows": ("whole", put(4, row(E, 3)), "scan_answer"),
    "half an unknown write shows": ("whole", lambda op: op["found"].pop(), "scan_answer"),
    "an unknown write goes again": ("last", lambda op: op["found"].pop(2), "scan_answer"),
    "part of a lost write shows": ("last", put(1, row(B, 5)), "scan_answer"),
    "records are out of order": ("whole", lambda op: op["found"].reverse(), "scan_answer"),
    "a record is there twice": ("whole", lambda op: op["found"].append(row(E, 4)), "scan_answer"),
    "a zero changes sign": ("arrived", put(0, row(D, 4, -0.0)), "get_answer"),
    "floats are added in another order": ("sum", change(answer="1.0"), "job_answer"),
    "a float becomes an int": ("sum", change(answer="0"), "job_answer"),
    "a dict is reordered": ("statuses", change(answer="{'declined': 1, 'ok': 2}"), "job_answer"),
    "a piece counts twice": ("closing job", change(answer="(6, 26, 5)"), "job_answer"),
    "tied batches interleave": ("winner again", put(0, row(OTHER, 6)), "one_order"),
    "tied batches swap": ("last", put(4, row(SHARED, 6)), "scan_answer"),
    "a read is stale": ("statuses", change(snapshot=19), "real_time"),
    "a batch is numbered low": ("delete", change(snapshot=30), "real_time"),
    "another snapshot is read": ("sum", change(snapshot=11), "asked_snapshot"),
    "a retry is applied again": ("resend", change(snapshot=41), "applied_once"),
    "an unsafe job runs": ("clock", succeed(snapshot=50, answer="1.5"), "refusals"),
    "a hoarder is answered": ("sum", change(job="hoards"), "refusals"),
    "a bad batch is taken": ("overwrite", change(invalid=True), "refusals"),
    "an error is internal": ("refused", change(error="Internal"), "error_kinds"),
    "a job is not found": ("clock", change(error="InvalidInput", collector="n"), "error_kinds"),
    "an error names nothing": ("refused", change(message="try later"), "named_causes"),
    "a snapshot expires early": ("expired", change(at=40), "retention"),
    "a call is very late": ("clock", change(end=60), "timeouts"),
    "a call hangs": ("lost", lambda op: op.pop("end"), "timeouts"),
    "a node does not recover": ("healed", change(nodes=["n", "m"]), "recovery"),
    "the last read is missing": ("last", change(closing=False), "recovery"),
    "a copy is not replaced": ("repaired", change(short=1), "copies"),
    "a back-fill undoes a write": ("audit", change(changed=[]), "backfills"),
    "a back-fill undoes a delete": ("audit", change(missing=[]), "backfills"),
    "a back-fill is lost": ("audit", change(fills=[[0], [0]]), "backfills"),
    "a back-fill is made twice": ("audit", change(fills=[[2], [0]]), "backfills"),
    "half a back-fill shows": ("audit", change(fills=[[0, 1], [0]]), "backfills"),
    "a refused back-fill shows": ("audit", change(fills=[[1], [1]]), "backfills"),
    "a node stops": ("resend", change(kind="exit", node="n"), "node_exits"),
}


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_is_caught(case):
    name, doctor, rule = DOCTORED[case]
    ops = sound_record()
    doctor(ops[name])
    assert rule in {violation.rule for violation in check(ops).violations}


@pytest.mark.parametrize(
    "has_copy, fault, victims, at, is_excused",
    [
        (False, "kill", "a", 0, True),
        (False, "kill", "b", 0, False),
        (False, "kill", "a", -1, False),
        (False, "kill", "a", 1, False),
        (True, "kill", "a", 0, False),
        (True, "kill_two", "ab", 0, True),
        (True, "kill_two", "bc", 0, False),
        (True, "pause_two", "ab", 0, False),
    ],
)
def test_a_job_may_be_lost_only_with_its_nodes(has_copy, fault, victims, at, is_excused):
    ops = sound_record()
    message = "you have no job 1; it may have been forgotten, or lost as its node restarted"
    lost = ops["clock"]
    lost.update(error="InvalidInput", message=message, node="a", collector="c", has_copy=has_copy)
    start = lost["start"] + at
    ops["fault"] = dict(id=1000, kind="fault", fault=fault, addresses=list(victims), start=start)
    ops["restored"] = dict(id=1001, kind="restored", status=0, start=start + 0.2)
    assert [each.rule for each in check(ops).violations] == ([] if is_excused else ["kept_jobs"])


def explored_record():
    """At snapshot 30 the table has accounts 1 to 5."""
    ops = sound_record()
    rows = ops["whole"]["found"]
    sampled = [each for each in rows if each[0] in (4, 5)]
    sample = {"sample": [0.5, 0]}
    failing = row([50, 0, 50], 8, 9.0, "declined")
    ops["closing write"]["rows"].append(failing)
    ops["last"]["found"].append(failing)
    answer = repr((len(sampled), sum(each[3] for each in sampled), len(sampled)))
    raised = dict(answer="raises ValueError: record 50 of batch 8", record=failing)
    reads = {
        "count": dict(kind="count", records=5),
        "head": dict(kind="head", limit=2, found=rows[:2]),
        "sampled count": dict(kind="count", records=len(sampled), **sample),
        "sampled head": dict(kind="head", limit=1, found=sampled[:1], **sample),
        "sampled scan": dict(kind="scan", found=sampled, **sample),
        "sampled job": dict(kind="job", job="count", parameters={}, answer=answer, **sample),
        "raised": dict(kind="job", job="raise_at_first", parameters={"least": 5}, **raised),
    }
    for number, (name, read) in enumerate(reads.items()):
        at = 60 if name == "raised" else 30
        ops[name] = dict(read, id=200 + number, via="http", timeout=9, start=40, end=41, passes=[])
        ops[name].update({"from": None, "before": None, "at": at, "snapshot": at})
    return ops


DOCTORED_EXPLORING = {
    "a count is too high": ("count", change(records=6)),
    "a count is of an older snapshot": ("count", change(records=3)),
    "a head is short": ("head", lambda op: op["found"].pop()),
    "a head is long": ("head", change(limit=1)),
    "a head skips a record": ("head", put(1, row(C, 1, -1e16))),
    "a sample's count is the table's": ("sampled count", change(records=5)),
    "a sample's head is empty": ("sampled head", change(found=[])),
    "a sample lacks an account": ("sampled scan", lambda op: op["found"].pop()),
    "a sample ignores its seed": ("sampled scan", change(sample=[0.5, 1])),
    "a job ignores its sample": ("sampled job", change(answer="(5, 12, 5)")),
    "an exception has another record": ("raised", change(record=row(A, 8))),
    "an exception has another version": ("raised", change(record=row([50, 0, 50], 7))),
}


@pytest.mark.parametrize("case", DOCTORED_EXPLORING)
def test_a_wrong_count_head_sample_or_failing_record_is_caught(case):
    name, doctor = DOCTORED_EXPLORING[case]
    ops = explored_record()
    assert not check(ops).violations
    doctor(ops[name])
    found = [(violation.rule, violation.op) for violation in check(ops).violations]
    assert found == [(f"{ops[name]['kind']}_answer", ops[name])]


def test_a_long_answer_is_compared_to_its_end():
    width = record.LONGEST_ANSWER
    lines = [(1, "1 ok".ljust(width)), (2, "1 declined".ljust(width)), (3, "1 ok".ljust(width))]
    right = repr(lines)
    for answer, rules in (right, []), (right[:-4] + "x')]", ["job_answer"]):
        ops = sound_record()
        ops["sum"].update(job="statement", parameters={"width": width})
        ops["sum"]["answer"] = record.abridged(answer)
        assert [violation.rule for violation in check(ops).violations] == rules


def test_an_unseen_order_permits_either_batch_and_nothing_else():
    for answer, verdict in ("(5, 22, 5)", "ambiguous"), ("(5, 21, 5)", "wrong"):
        ops = sound_record()
        del ops["winner"], ops["winner again"]
        ops["closing job"]["answer"] = answer
        assert check(ops).figures["reads"][f"job: {verdict}"] == 1

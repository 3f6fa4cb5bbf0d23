"""Records act alike in a job and from a scan."""

import pytest


def by_subscript(txns, column):
    return sum(t["usd"] * t[column] for t in txns if t["id"] % 2)


def by_normalised_name(txns, column):
    return sum(t.Nº for t in txns)


def as_dicts(txns, column):
    return [(dict(t), {**t}, "%(id)s" % t, list(t.keys())) for t in txns if t.id % 500 == 0]


def guarded(txns, column):
    total, before = 0, None
    for t in txns:
        try:
            total += before["Nº"] + before.Nº + len(dict(before)) + len(before.keys())
            total += t[("usd", "absent")[t.id % 2]]
        except (TypeError, AttributeError):
            total -= 1000
        except KeyError:
            total += 7
        total += hasattr(t, "keys") + getattr(t, "No", 0)
        before = t
    return total


@pytest.mark.parametrize("function", [by_subscript, by_normalised_name, as_dicts, guarded])
def test_a_job_gets_what_it_gets_on_a_scan(table, function):
    rows = [{"id": i, "usd": i / 4, "Nº": i % 7} for i in range(3000)]
    txns = table({"id": "int", "usd": "float", "Nº": "int"}, "id", rows)
    job = txns.submit(function, {"column": "Nº"})
    assert job.result() == function(list(txns.scan()), "Nº")
    if function in (by_subscript, by_normalised_name):
        assert [(each["mode"], each["engine"]) for each in job.receipt["passes"]] == [
            ("parallel", "native")
        ]

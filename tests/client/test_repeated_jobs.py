"""What the client and the cluster keep from one job never changes the next one's answer."""

import decimal
import http.client
import json

import pytest

import chunkwise
from chunkwise.job import Job
from chunkwise.packing import expectation, pack_job
from chunkwise.packing.support import support_text
from chunkwise.transport import Request

CELL = """
import string
from decimal import Decimal

LIMIT, NAMES = 3, ["n1"]

def helper(x):
    return x * 2

class Rule:
    weight = 1
    def apply(self, n):
        return n * self.weight

def make(k):
    def shifted(n):
        return n + k
    return shifted

shifted = make(1)

def job(records, least=2):
    total, share = 0, Decimal(0)
    for t in records:
        if least <= t.n != LIMIT and t.name in NAMES:
            total += shifted(Rule().apply(helper(t.n)))
            share += t.amount / 7
    return total, share, string.digits
"""
CHANGES = [
    "LIMIT = 4",
    "NAMES.append('n2')",
    "def helper(x):\n    return x * 3",
    "def helper(x):\n    return x * 4",
    "helper.__code__ = (lambda x: x * 5).__code__",
    "Rule.weight = 2",
    "Rule.apply = lambda self, n: n - self.weight",
    "shifted = make(2)",
    "shifted.__closure__[0].cell_contents = 13",
    "job.__defaults__ = (6,)",
    "import decimal; decimal.getcontext().prec = 9",
]


def count(records):
    return sum(1 for _ in records)


@pytest.fixture
def bodies(monkeypatch):
    """Of the jobs that are sent."""
    sent, real = [], http.client.HTTPConnection.request

    def request(self, method, url, body, headers):
        if "/jobs?" in url:
            sent.append(json.loads(body))
        real(self, method, url, body, headers)

    monkeypatch.setattr(http.client.HTTPConnection, "request", request)
    return sent


def test_each_change_gives_a_new_answer(notebook, txns):
    answers = []
    with decimal.localcontext():
        for cell in CELL, *CHANGES:
            notebook.run(cell)
            answers.append(notebook.module.job(notebook.rows))
            assert [txns.run(notebook.module.job) for _ in range(2)] == answers[-1:] * 2, cell
    assert len(set(answers)) == len(answers)


def test_a_change_to_the_library_is_seen_after_a_job_has_passed(notebook, txns, monkeypatch):
    notebook.run(CELL)
    txns.run(notebook.module.job)
    monkeypatch.setattr("string.digits", "01")
    with pytest.raises(chunkwise.Refused, match="digits"):
        txns.run(notebook.module.job)


def test_a_node_of_this_release_is_sent_the_name_of_the_support_module(cluster, txns, bodies):
    with chunkwise.connect(cluster.folder) as db:
        assert db.table("txns").run(count) == 200
        (table,) = (each for each in db.tables() if each.name == "txns")
        db._transport._built_in.clear()  # As on a new connection.
        assert table.run(count) == table.run(count) == 200
    assert [body["support"] == support_text(False) for body in bodies] == [False, True, False]
    assert len(bodies[0]["support"]) < 100


def test_a_client_of_another_release_has_its_own_support_module(notebook, txns, monkeypatch):
    notebook.module.allow_any_library()
    other = support_text(False) + "\nRELEASE = 'other'\n"
    job = chunkwise.Source("job = lambda _: vars(__import__('_chunkwise')).get('RELEASE')", "job")
    assert txns.run(job) is None
    with monkeypatch.context() as patch:
        patch.setattr(expectation, "support_text", lambda _: other)
        assert txns.run(job) == "other"
    assert txns.run(job) is None


def test_a_node_that_lacks_the_name_is_sent_the_text(txns, bodies):
    txns.run(count)
    job = Job.prepare(txns._transport, txns._path, count, {})
    (name,) = short = job._request.short_bodies
    short[name] = short[name].replace(name.encode(), b"# sha256:0")
    assert job.run() == 200
    assert [body["support"] for body in bodies[1:]] == ["# sha256:0", support_text(False)]
    request = Request("POST", f"{txns._path}/jobs", short[name])
    with pytest.raises(chunkwise.Unavailable, match="send its text"):
        txns._transport.call(request, timeout=0.3)


@pytest.mark.parametrize(
    "change, seen",
    [
        ("s.extra = 1", "hasattr(s, 'extra')"),
        ("s.zone_names = {}", "s.zone_names is not None"),
        ("s.parts[1] = None", "1 in s.parts"),
        ("del s.annotate", "not hasattr(s, 'annotate')"),
        ("s.Description.extra = 1", "hasattr(s.Description, 'extra')"),
        ("s.assign.extra = 1", "hasattr(s.assign, 'extra')"),
        ("s._ATOMS.add(complex)", "complex in s._ATOMS"),
    ],
)
def test_a_change_to_the_support_module_ends_with_its_job(notebook, txns, change, seen):
    notebook.module.allow_any_library()
    text = f"def job(_):\n s = __import__('_chunkwise')\n before = {seen}\n {change}\n"
    job = chunkwise.Source(f"{text} return before, {seen}", "job")
    assert [txns.run(job) for _ in range(6)] == [(False, True)] * 6


def test_a_relative_import_follows_the_package(notebook):
    notebook.module.allow_any_library()
    notebook.run("def job(records):\n    from . import path\n    return path")
    for package in "os", "sys":
        notebook.module.__package__ = package
        sources = pack_job(notebook.module.job, {}).members["sources"]
        assert any(f"from {package} import path" in unit["text"] for unit in sources)

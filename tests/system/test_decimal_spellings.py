"""A decimal column keeps its text as it was written. No job may show that."""

import contextlib
import json
from decimal import Decimal
from types import SimpleNamespace

import pytest
from ledgers import transport_to
from local_cluster import LocalCluster

import chunkwise
from chunkwise.transport import Request

FORMS = ["+{}.{:018}", "{}.{:018}", "00{}.{:018}", "-0{}.{:020}", "{}{:018}e-18", "+{}.{}E+00"]
FORMS += ["+{}.{:02}", ".{}{:019}", "{}{:018}.", "+{}.{:045}", "{}.{}e3", "+0.00{}{:018}"]
TEXTS = [FORMS[n % len(FORMS)].format(n * 7919 % 50, n % 37) for n in range(3000)]

EXPRESSIONS = [
    "sorted(t.x for t in rows)[::97]",
    "sorted(((t.x, t.id) for t in rows), reverse=True)[::97]",
    "statistics.median(t.x for t in rows)",
    "heapq.nlargest(5, (t.x for t in rows)), max(t.x for t in rows), min(t.x for t in rows)",
    "sum(t.x for t in rows), sum(t.x * 3 for t in rows), sum(float(t.x) for t in rows)",
    "[(str(t.x), f'{t.x}', '%s' % t.x, repr(t.x), f'{t.x:.3f}', len(str(t.x))) for t in rows]",
    "[(-t.x, +t.x, abs(t.x), t.x + 0, round(t.x, 2), int(t.x), bool(t.x), t.x > 9) for t in rows]",
    "[(t.x.is_signed(), t.x.adjusted(), t.x.normalize(), hash(t.x)) for t in rows]",
    "list(collections.Counter(t.x for t in rows).items()), len({t.x for t in rows})",
    "list({t.x for t in rows if t.id < 50}), [sorted([t.x, Decimal(25), 3]) for t in rows]",
]


@pytest.fixture(scope="module")
def table(tmp_path_factory):
    settings = {"hold_above": 100, "workers": 2, "node_memory_bytes": "1G"}
    cluster = LocalCluster(tmp_path_factory.mktemp("decimals"), 1, settings)
    with cluster.running():
        table = cluster.connect().create_table("t", {"id": "int", "x": "decimal"}, "id")
        body = json.dumps([{"id": n, "x": text} for n, text in enumerate(TEXTS)]).encode()
        with contextlib.closing(transport_to(cluster, 0)) as transport:
            transport.call(Request("POST", "/v1/tables/t/write", body), 60, 60)
        yield table


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_any_spelling_gives_pythons_answer(table, expression):
    source = "import collections, heapq, statistics\nfrom decimal import Decimal\n"
    source += f"def job(rows):\n    return {expression}\n"
    exec(source, scope := {})
    rows = [SimpleNamespace(id=n, x=Decimal(text)) for n, text in enumerate(TEXTS)]
    assert repr(table.run(chunkwise.Source(source, "job"))) == repr(scope["job"](rows))

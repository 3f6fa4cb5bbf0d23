"""These tests need only pytest and the built program, as they run under every supported Python."""

import contextlib
import decimal
import functools
import itertools
import linecache
import re
import sys
import types

import pytest
from sample_rows import ROWS

import chunkwise

_numbers = itertools.count()
SETTINGS = {"bare": {"python_environments": ""}, "default": {}}


def has_defaults(test):
    return hasattr(test, "callspec") and test.callspec.params.get("cluster") == "default"


def pytest_collection_modifyitems(items):
    items[:] = [t for t in items if not (t.get_closest_marker("bare") and has_defaults(t))]


@pytest.fixture(scope="session", params=SETTINGS)
def cluster(request):
    """A bare one lacks this Python and its packages."""
    with chunkwise.local(nodes=1, **SETTINGS[request.param]) as db:
        yield db


@pytest.fixture(scope="session")
def txns(cluster):
    columns = {"id": "int", "n": "int", "x": "float", "amount": "decimal", "name": "str"}
    table = cluster.create_table("txns", columns, "id")
    table.write(ROWS)
    return table


class Notebook:
    def __init__(self, table, is_bare):
        self.is_bare = is_bare
        self.module = types.ModuleType(f"notebook{next(_numbers)}")
        self.table = table
        self.rows = [types.SimpleNamespace(**row) for row in ROWS]

    def run(self, text):
        name = f"<cell {next(_numbers)}>"
        linecache.cache[name] = (len(text), None, text.splitlines(True), name)
        exec(compile(text, name, "exec"), vars(self.module))

    def compare(self):
        """Runs `job` in the cluster, and then here. Returns the modes of its passes."""
        params = getattr(self.module, "PARAMS", {})
        job = self.table.submit(self.module.job, params)
        outcomes = []
        for run in job.result, lambda: self.module.job(self.rows, **params):
            try:
                outcomes.append(repr(run()))
            except chunkwise.Error:
                raise
            except Exception as error:
                outcomes.append((type(error).__name__, str(error)))
        assert outcomes[0] == outcomes[1]
        self.raised = isinstance(outcomes[0], tuple) and outcomes[0]
        return {each["mode"] for each in job.receipt["passes"]}

    @contextlib.contextmanager
    def refused_if_bare(self, match):
        """A cluster that has this Python and its packages may give the right answer instead."""
        try:
            yield
        except chunkwise.Refused as refusal:
            assert re.search(match, str(refusal))
        else:
            assert not self.is_bare, "it was not refused"


@pytest.fixture
def notebook(txns, monkeypatch, request):
    def allow_any_library():
        """For tests of the library's state, with names that a newer Python refuses anyway."""
        monkeypatch.setattr("chunkwise.packing.versions.IS_NEWER", False)

    made = Notebook(txns, is_bare=not has_defaults(request.node))
    monkeypatch.setitem(sys.modules, made.module.__name__, made.module)
    made.module.allow_any_library = allow_any_library
    made.module.patch = monkeypatch.setattr
    made.module.undo = lambda *call: request.addfinalizer(functools.partial(*call))
    made.run(
        "import abc, collections, dataclasses, decimal, enum, functools, math, statistics, typing\n"
        "from dataclasses import dataclass, field\nfrom decimal import Decimal\n"
    )
    with decimal.localcontext():
        yield made

"""Jobs from packages, from reloaded modules and from forked processes."""

import importlib
import multiprocessing
import os
import subprocess
import sys
import threading
import types

import pytest

import chunkwise

JOBS = """
import importlib
def relative(rows):
    try:
        from .eu import LIMIT
    except ImportError:
        LIMIT = 0
    return LIMIT
def sibling(rows):
    from . import (eu,
                   us as other)
    return eu.LIMIT, other.LIMIT
class Rules:
    def limit(self):
        from ..risk.us import LIMIT
        return LIMIT
def in_a_method(rows):
    return Rules().limit()
def one_name(rows):
    if len(rows) > 0:
        import desk.risk.eu as rules
    else:
        import desk.risk.us as rules
    return rules.LIMIT
def by_text(rows):
    from .eu import LIMIT
    return LIMIT, getattr(importlib.import_module("desk.risk.eu"), "OTHER", 0)
def not_loaded(rows):
    try:
        from . import later
    except ImportError:
        return 0
    return later.LIMIT
"""


@pytest.fixture
def jobs(tmp_path, monkeypatch):
    (folder := tmp_path / "desk" / "risk").mkdir(parents=True)
    texts = {"eu": "LIMIT = 9\nOTHER = 3", "us": "LIMIT = 8", "later": "LIMIT = 7", "jobs": JOBS}
    for name, text in {**texts, "__init__": "", "../__init__": ""}.items():
        (folder / f"{name}.py").write_text(text + "\n")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr("chunkwise.packing.versions.IS_NEWER", False)
    yield [importlib.import_module(f"desk.risk.{name}") for name in ("eu", "us", "jobs")][-1]
    for name in [name for name in sys.modules if name.partition(".")[0] == "desk"]:
        del sys.modules[name]


@pytest.mark.parametrize("name", ["relative", "sibling", "in_a_method", "one_name", "by_text"])
def test_imports_inside_a_job_are_followed(txns, jobs, name):
    job = getattr(jobs, name)
    assert txns.run(job) == job(list(txns.scan()))


def test_a_submodule_that_is_not_loaded_is_refused(txns, jobs):
    with pytest.raises(chunkwise.Refused, match="desk.risk.later"):
        txns.run(jobs.not_loaded)


def test_a_module_that_is_held_as_a_value_is_a_plain_one(notebook, monkeypatch):
    rates = notebook.module.rates = types.ModuleType("rates")
    vars(rates).update({"web": 2, "__lock": threading.Lock()})
    monkeypatch.setitem(sys.modules, "rates", rates)
    notebook.module.allow_any_library()
    notebook.run("def job(rows, name): return getattr(rates, name), type(rates) is type(math)")
    assert notebook.table.run(notebook.module.job, name="web") == (2, True)
    with pytest.raises(chunkwise.Refused, match="a global whose name it puts together"):
        notebook.table.run(notebook.module.job, name="__lock")


RULES = """import math
def hit(t):
    return any(t.n > limit for limit in [math.floor(1.5)])
class Scale:
    def of(self, t):
        return t.n * 1.5
def unchanged(t):
    return t.id
"""
SESSION = """
import os, pathlib, sys, time, chunkwise
from IPython.core.interactiveshell import InteractiveShell
shell, rules = InteractiveShell.instance(), pathlib.Path("rules.py")
job = "def job(ts): return [(rules.hit(t), rules.Scale().of(t), rules.unchanged(t)) for t in ts]"
for cell in "%load_ext autoreload\\n%autoreload 2", "import rules", job:
    shell.run_cell(cell, store_history=True).raise_error()
rules.write_text(rules.read_text().replace("1.5", "(\\n7.5)"))
os.utime(rules, (time.time() + 5,) * 2)
shell.run_cell("pass").raise_error()
table, job = chunkwise.connect(sys.argv[1]).table("txns"), shell.user_ns["job"]
assert table.run(job) == job(list(table.scan())) and table.run(job)[1] == (False, 52.5, 1)
"""


def test_a_function_that_ipython_has_reloaded_is_sent(txns, cluster, tmp_path):
    pytest.importorskip("IPython")
    (tmp_path / "rules.py").write_text(RULES)
    path = os.pathsep.join([os.path.dirname(chunkwise.__path__[0]), str(tmp_path)])
    environment = os.environ | {"PYTHONPATH": path, "IPYTHONDIR": str(tmp_path)}
    command = [sys.executable, "-c", SESSION, cluster.folder]
    subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=120)


def count(rows, **_):
    return len(rows)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_child_that_is_forked_while_a_job_is_packed_can_run_its_own(txns):
    entered, released = threading.Event(), threading.Event()

    thread = threading.Thread(target=lambda: chunkwise.packing.pack_job(count, Stalling()))

    class Stalling(dict):
        def items(self):
            entered.set()
            released.wait()
            return super().items()

    thread.start()
    entered.wait()
    child = multiprocessing.get_context("fork").Process(target=txns.run, args=(count,))
    child.start()
    released.set()
    thread.join()
    child.join(60)
    child.kill()
    assert child.exitcode == 0

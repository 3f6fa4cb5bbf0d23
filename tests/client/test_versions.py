"""A newer Python gets its own answer, or a refusal that names what has changed."""

import faulthandler
import re
import sys

import cases
import pytest


@pytest.mark.parametrize("outcome, cells", cases.read("versions.txt"))
def test_case(notebook, outcome, cells):
    cases.check(notebook, outcome, cells)


def test_ipython_shows_a_jobs_exception(txns, capsys, monkeypatch, tmp_path):
    from IPython.core.interactiveshell import InteractiveShell

    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    monkeypatch.setitem(sys.modules, "__main__", sys.modules["__main__"])  # It replaces that.
    shell = InteractiveShell(user_ns={"txns": txns}, colors="nocolor")
    shell.run_cell("def job(rows):\n    return [t.nam for t in rows]\n", store_history=True)
    faulthandler.dump_traceback_later(60, exit=True, file=sys.__stderr__)  # It catches all else.
    outcome = shell.run_cell("txns.run(job)", store_history=True)
    faulthandler.cancel_dump_traceback_later()
    assert isinstance(outcome.error_in_exec, AttributeError)
    assert "t.nam" in re.sub(r"\x1b\[[\d;]*m", "", capsys.readouterr().out)

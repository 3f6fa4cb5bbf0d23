"""Definitions from several cells of a notebook are analysed together, and keep their lines."""

import linecache
import os
import subprocess
import sys
import traceback
import types

import pytest

CELLS = [
    "import functools, re\n",
    "@functools.cache\ndef size(name):\n    return len(re.findall('[0-9]', name))\n",
    "def share(part, whole):\n    return part / whole\n",
    "def job(rows, whole):\n    return share(sum(size(row.name) for row in rows), whole)\n",
]


def test_cells_are_one_module(db):
    notebook = types.ModuleType("notebook")
    for number, text in enumerate(CELLS):
        name = f"<cell {number}>"
        linecache.cache[name] = (len(text), None, text.splitlines(True), name)
        exec(compile(text, name, "exec"), vars(notebook))
    table = db.create_table("cells", {"id": "int", "name": "str"}, ("id",))
    table.write([{"id": i, "name": f"n{i}"} for i in range(100)])

    job = table.submit(notebook.job, {"whole": 2})
    assert job.result() == 95
    (only,) = job.receipt["passes"]
    assert (only["mode"], only["line"]) == ("parallel", 2)

    with pytest.raises(ZeroDivisionError) as raised:
        table.run(notebook.job, whole=0)
    assert '"<cell 2>", line 2' in "".join(traceback.format_exception(raised.value))


TIMED = """
import sys, chunkwise
from IPython.core.interactiveshell import InteractiveShell

shell = InteractiveShell.instance()
for sign in "+-":
    cell = f"%%time\\ndef job(rows):\\n    return sum(0 {sign} row.n for row in rows)"
    shell.run_cell(cell, store_history=True)
    shell.run_cell("jobs = [*globals().get('jobs', ()), job]", store_history=True)
table = chunkwise.connect(sys.argv[1]).table(sys.argv[2])
print([table.run(job) for job in shell.user_ns["jobs"]])
"""


def test_functions_from_timed_cells_are_sent_as_they_were_defined(
    shared_cluster, numbers, tmp_path
):
    line = [sys.executable, "-c", TIMED, shared_cluster.folder, numbers.name]
    environment = {**os.environ, "IPYTHONDIR": str(tmp_path), "PYTHONPATH": ":".join(sys.path)}
    assert subprocess.check_output(line, env=environment, text=True).splitlines()[-1] == "[3, -3]"

"""Definitions from several cells of a notebook are analysed together, and keep their lines."""

import linecache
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

"""Jobs from Python's plain prompt, on a real terminal, and from a real notebook kernel."""

import os
import signal
import sys
from pathlib import Path

import nbclient
import nbformat
import pexpect

import chunkwise

PYTHONPATH = str(Path(chunkwise.__file__).parents[1])
DEFINITIONS = [
    "from dataclasses import dataclass",
    "def weight(r):\n    return 1000",
    "def weight(r):\n    # Defined again.\n    return r.n * RATE",
    "RATE = 10",
    "@dataclass\nclass Total:\n    value: int",
    """def job(rows):
    total = 0
    for r in rows:
        if r.n > 0:
            total += weight(r)
        else:
            total = 1 // r.n
    print("summed")
    return Total(total)""",
]


def opening(cluster, table):
    return f"import chunkwise; t = chunkwise.connect({str(cluster.folder)!r}).table({table.name!r})"


def test_the_plain_prompt(shared_cluster, db, table, tmp_path):
    numbers = table({"n": "int"}, "n", [{"n": 1}, {"n": 2}])
    environment = {**os.environ, "PYTHONPATH": PYTHONPATH, "HOME": str(tmp_path), "TERM": "dumb"}
    with pexpect.spawn(
        sys.executable,
        ["-q"],
        env=environment,
        encoding="utf-8",
        # A shell's background commands ignore Ctrl-C.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as python:

        def enter(statement, until=">>> "):
            for line in statement.split("\n") + [""] * ("\n" in statement):
                python.expect(r">>> |\.\.\. ")
                python.sendline(line)
            if until != ">>> ":
                python.expect_exact(until)

        for statement in [opening(shared_cluster, numbers), *DEFINITIONS]:
            enter(statement)
        enter("t.run(job)", "summed\r\nTotal(value=30)")
        enter("t.run(lambda rows: [r.n * 111 for r in rows])", "[111, 222]")
        enter("def forever(rows):\n    while True:\n        pass")
        enter("t.run(forever)", "in the driver")  # The progress bar.
        python.sendintr()
        python.expect("KeyboardInterrupt")
        enter("t.run(job)", "Total(value=30)")
    assert [job.state for job in db.jobs(table=numbers.name)][:2] == ["done", "cancelled"]


def test_a_notebook(shared_cluster, table, monkeypatch, tmp_path):
    numbers = table({"n": "int"}, "n", [{"n": 1}, {"n": 2}])
    monkeypatch.setenv("PYTHONPATH", PYTHONPATH)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    cells = [opening(shared_cluster, numbers), *DEFINITIONS, "t.submit(job).result()"]
    cells += ["t.write([{'n': 0}]); t.run(job)"]
    notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, cells)))
    nbclient.NotebookClient(notebook, allow_errors=True).execute()

    outputs = notebook.cells[-2].outputs
    assert [o.text for o in outputs if o.get("name") == "stdout"] == ["summed\n"]
    assert outputs[-1].data["text/plain"] == "Total(value=30)"
    error = notebook.cells[-1].outputs[-1]
    assert error.ename == "ZeroDivisionError" and "job" in "".join(error.traceback)

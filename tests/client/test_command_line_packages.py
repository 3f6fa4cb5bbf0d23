"""A job of `chunkwise run` gets the environment that has what it imports."""

import subprocess

import pytest
from exact_values import needs_runner

import chunkwise
from chunkwise.command import find_program

pytest.importorskip("numpy")
pytestmark = needs_runner


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")

    def run(text, *options):
        (folder / "job.py").write_bytes(text.encode())
        command = [find_program(), "run", "job.py:job", "--table=t", "--dir=cluster", *options]
        return subprocess.run(command, cwd=folder, capture_output=True, text=True)

    with chunkwise.local(nodes=2, workers=1, dir=folder / "cluster", node_memory_bytes="2G") as db:
        db.create_table("t", {"id": "int"}, "id").write([{"id": n} for n in range(50)])
        yield run


@pytest.mark.parametrize(
    "imports",
    [
        "import numpy",
        "import math, numpy.linalg  # It's used.",
        "'''A \" and a #.'''\r\nimport math; import \\\r\n numpy",
        "from numpy import (\n    ma as numpy,\n)",
    ],
)
def test_the_command_line_runs_a_job_with_a_package(run, imports):
    finished = run(f"{imports}\ndef job(rows): return int(numpy.ones(3).sum())")
    assert finished.stdout == "3\n", finished.stderr


def test_its_loop_splits_and_its_array_is_printed(run):
    text = (
        "import numpy as np\ndef job(rows, n): return np.full(n, sum(np.abs(t.id) for t in rows))"
    )
    finished = run(text, "--param=n=2", "--receipt")
    assert finished.stdout == "array([1225, 1225])\n" and ": parallel" in finished.stderr


def test_it_is_guarded(run):
    assert "unseeded" in run("import numpy\ndef job(rows): return numpy.random.rand()").stderr


@pytest.mark.parametrize("start", ['"""\nimport numpy\n"""', "if False:\n import numpy"])
def test_an_import_that_may_not_run_gets_no_environment(run, start):
    finished = run(f"{start}\ndef job(rows): return __import__('numpy').pi")
    assert "only the standard library" in finished.stderr and "unindented" in finished.stderr


def test_its_frame_is_printed(run):
    pd = pytest.importorskip("pandas")
    finished = run("import pandas\ndef job(rows): return pandas.DataFrame({'x': [1, 2]})")
    assert finished.stdout == f"{pd.DataFrame({'x': [1, 2]})}\n", finished.stderr
    finished = run("import pandas\ndef job(rows): return [pandas.Series([1.5])]")
    assert finished.stdout == f"{[pd.Series([1.5])]}\n", finished.stderr


@pytest.mark.parametrize(
    "value, wanted",
    [
        (
            "[np.int64(5), np.bool_(True), np.float32(0.5), np.float32('nan')]",
            '[5, true, 0.5, "NaN"]',
        ),
        ("np.arange(4).reshape(2, 2)", "[[0, 1], [2, 3]]"),
        ("np.array(['2026-01-02'], 'M8[D]')", '["2026-01-02"]'),
        ("[pd.Period('2026-01'), pd.Index([1])]", '["2026-01", [1]]'),
        ("{b'\\xfe': [b'\\xfe', bytearray(b'\\xfe')]}", '{"/g==": ["/g==", "/g=="]}'),
        ("pd.DataFrame({'x': [1]})", "DataFrame"),
        ("[pd.Series([1], ['a'])]", "Series"),
        ("{'a': pd.NA}", "NAType"),
        ("[len]", "builtin_function_or_method"),
        ("{object(): 1}", "object"),
        ("__import__('re').compile('a')", "Pattern"),
        ("__import__('io').StringIO('a')", "StringIO"),
    ],
)
def test_json_has_the_whole_value_or_names_its_type(run, value, wanted):
    pytest.importorskip("pandas")
    finished = run(f"import numpy as np, pandas as pd\ndef job(rows): return {value}", "--json")
    if wanted.isidentifier():
        assert f"holds a {wanted}, which has no form in JSON" in finished.stderr
    else:
        assert finished.stdout == f"{wanted}\n", finished.stderr

"""What a node makes of `python_environments`, with venvs of Debian's Python and a tiny package."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from ledgers import FIXED_RANGES, SHARED_ROUNDS, connect_through
from local_cluster import wait_until

import chunkwise
from chunkwise.command import find_program
from chunkwise.packing import packages

RECORDS = 6000
JOB = chunkwise.Source(
    "import rates\ndef job(rows):\n    return sum(r.id for r in rows), rates.RATE\n", "job"
)
TOTAL = sum(range(RECORDS))


def install(prefix, version, rate):
    if not prefix.exists():
        subprocess.run([sys.executable, "-m", "venv", "--without-pip", prefix], check=True)
    (folder,) = prefix.glob("lib/*/site-packages")
    for old in folder.glob("rates-*"):
        shutil.rmtree(old)
    (folder / "rates.py").write_text(f"RATE = {rate}\n")
    (folder / f"rates-{version}.dist-info").mkdir()
    (folder / f"rates-{version}.dist-info/METADATA").write_text("Name: rates\n")
    (folder / f"rates-{version}.dist-info/RECORD").write_text(f"rates.py,sha256={rate},9\n")
    return folder


@pytest.fixture(autouse=True)
def own_package(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(install(tmp_path / "own", "2.0", 7))
    packages.requirements.cache_clear()


def filled(cluster):
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    table.presplit([{"id": n} for n in range(0, RECORDS, 200)], total_bytes=1 << 60)
    table.write([{"id": n} for n in range(RECORDS)])
    return table


def answer(table):
    try:
        return table.run(JOB)
    except chunkwise.Refused as refusal:
        return str(refusal)


def nodes_of(table, job):
    return table.submit(job).receipt["passes"][0]["nodes"]


def test_a_cluster_without_environments_says_what_to_install(start_cluster):
    wanted = f"Python {packages.PYTHON}.* with rates 2.0 on every node.* python_environments"
    assert re.search(wanted, answer(filled(start_cluster(1))))


def test_a_job_gets_the_environment_that_matches(start_cluster, tmp_path):
    old, new, absent = tmp_path / "old", tmp_path / "new", tmp_path / "absent"
    install(old, "1.0", 1)
    install(new, "1.5", 5)
    table = filled(start_cluster(1, python_environments=f"{absent},{old},{new}"))
    wanted = f"{absent} cannot be used, as .*; {old} has rates 1.0; {new} has rates 1.5"
    assert re.search(wanted, answer(table))
    assert table.run(lambda rows: len(rows)) == RECORDS

    install(new, "2.0", 7)
    wait_until(lambda: answer(table) == (TOTAL, 7))


def test_a_client_that_only_runs_jobs_learns_of_a_new_environment(start_cluster, tmp_path):
    table = filled(start_cluster(1, python_environments=tmp_path / "later"))
    assert "is not in the cluster" in answer(table)
    install(tmp_path / "later", "2.0", 7)
    wait_until(lambda: answer(table) == (TOTAL, 7))


@pytest.mark.parametrize("submits", [False, True])
def test_a_plain_job_runs_once_the_environment_has_gone(start_cluster, tmp_path, submits):
    install(tmp_path / "gone", "2.0", 7)
    cluster = start_cluster(1, python_environments=tmp_path / "gone")
    table = filled(cluster)
    cluster.command("down")
    cluster.settings["python_environments"] = ""
    cluster.up()
    total = chunkwise.Source("def job(rows):\n    return sum(r.id for r in rows)\n", "job")
    assert (table.submit(total).result() if submits else table.run(total)) == TOTAL


def test_a_link_does_not_show_what_lies_beside_its_target(start_cluster, tmp_path):
    folder = install(tmp_path / "own", "2.0", 7)
    (folder / "rates.py").write_text(
        "import ctypes\ndef exists(path):\n    return ctypes.CDLL(None).access(path, 0) == 0\n"
    )
    (tmp_path / "target").mkdir()
    (tmp_path / "marker").touch()
    (folder / "link").symlink_to(tmp_path / "target")
    table = filled(start_cluster(1, python_environments=tmp_path / "own"))
    job = chunkwise.Source("import rates\ndef job(rows, path): return rates.exists(path)", "job")
    assert table.run(job, path=bytes(folder / "rates-2.0.dist-info/../rates.py"))
    assert not table.run(job, path=bytes(folder / "link/../marker"))


def test_an_environment_that_would_show_the_data_is_not_offered(tmp_path):
    data = install(tmp_path / "own", "2.0", 7) / "data"
    with chunkwise.local(1, data, workers=1, python_environments=tmp_path / "own") as db:
        assert "python_environments" in answer(db.create_table("t", {"id": "int"}, "id"))
    assert any("could read the node's data" in log.read_text() for log in data.rglob("*.log"))


def test_nodes_whose_environments_differ_do_not_mix(start_cluster, tmp_path):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("this user cannot make a mount namespace")
    usual, odd = install(tmp_path / "usual", "2.0", 7), install(tmp_path / "odd", "2.0", 8)
    cluster = start_cluster(
        3, workers=1, python_environments=tmp_path / "usual", **SHARED_ROUNDS, **FIXED_RANGES
    )
    filled(cluster)
    cluster.kill(2)
    script = 'mount --bind "$1" "$2" && exec "$3" up --dir "$4"'
    words = [odd, usual, find_program(), cluster.folder]
    subprocess.run(["unshare", "-m", "sh", "-c", script, "sh", *words], check=True)
    table = connect_through(cluster, 0).table("t")
    wait_until(lambda: nodes_of(table, lambda rows: sum(r.id for r in rows)) == 3)
    for _ in range(5):
        assert nodes_of(table, JOB) < 3
    assert table.run(JOB) == (TOTAL, 7)

    install(tmp_path / "odd", "2.0", 7)
    wait_until(lambda: nodes_of(table, JOB) == 3)
    (odd / "rates.py").write_text("RATE = 9\n")  # Its RECORD stays.
    wait_until(lambda: all(nodes_of(table, JOB) < 3 for _ in range(5)))


READS_A_VARIABLE = """import ctypes
RATE = 7
def variable(name):
    getenv = ctypes.CDLL(None).getenv
    getenv.restype = ctypes.c_char_p
    return getenv(name.encode())
"""


def test_packages_get_the_variables_that_choose_their_kernels(start_cluster, tmp_path, monkeypatch):
    (install(tmp_path / "own", "2.0", 7) / "rates.py").write_text(READS_A_VARIABLE)
    monkeypatch.setenv("MKL_CBWR", "AVX2")
    monkeypatch.setenv("NPY_DISABLE_CPU_FEATURES", "AVX512F AVX512CD")
    monkeypatch.setenv("MKL_LICENCE_KEY", "secret")
    table = filled(start_cluster(1, python_environments=tmp_path / "own"))
    job = chunkwise.Source("import rates\ndef job(rows, of): return rates.variable(of)", "job")
    for name in ("MKL_CBWR", "NPY_DISABLE_CPU_FEATURES", "OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE"):
        assert table.run(job, of=name) == os.environb.get(name.encode())
    assert table.run(job, of="MKL_LICENCE_KEY") is None


def test_nodes_that_choose_other_kernels_do_not_mix(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("MKL_CBWR", "AVX2")
    cluster = start_cluster(
        3, workers=1, python_environments=tmp_path / "own", **SHARED_ROUNDS, **FIXED_RANGES
    )
    filled(cluster)
    table = connect_through(cluster, 0).table("t")
    wait_until(lambda: nodes_of(table, JOB) == 3)
    cluster.kill(2)
    monkeypatch.setenv("MKL_CBWR", "COMPATIBLE")
    cluster.up()
    wait_until(lambda: nodes_of(table, lambda rows: sum(r.id for r in rows)) == 3)
    for _ in range(5):
        assert nodes_of(table, JOB) < 3

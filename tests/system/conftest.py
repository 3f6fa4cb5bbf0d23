"""Fixtures for tests on real processes.

`table` and `db` share one three-node cluster for the whole run: use them unless the test injects
faults or needs settings. `start_cluster(nodes, **settings)` gives the test a cluster of its own.
When a cluster is given up, no node of it may have held its event loop for over 50 ms. Tests that
are marked `bursts` are allowed 250 ms, or their own `stall_limit`; test_open_limits.py shows why.
Those marked `alone` keep the 50 ms. `./dev` runs both kinds after all others.
"""

import contextlib
import itertools
import shutil
import tempfile

import pytest
from faulty_link import FaultyLink
from local_cluster import LocalCluster

_table_numbers = itertools.count()


@pytest.fixture
def start_cluster(tmp_path_factory, request):
    clusters, started = [], []
    tmp_path_factory.getbasetemp()  # Making it is not safe from several threads.

    def start(nodes=3, **settings):
        cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), nodes, settings)
        clusters.append(cluster)
        cluster.up()
        started.append(cluster)
        return cluster

    yield start
    with contextlib.ExitStack() as stack:
        for cluster in clusters:
            stack.callback(cluster.destroy)
        bursts = request.node.get_closest_marker("bursts")
        for cluster in started:
            if not bursts:
                cluster.check_stalls()
            elif not bursts.kwargs.get("checks_its_own_stalls"):
                cluster.stall_limit = bursts.kwargs.get("stall_limit", 0.25)
                cluster.check_stalls()


@pytest.fixture
def without_page_files():
    """A folder in memory has none."""
    if shutil.disk_usage("/dev/shm").free < 1 << 30:
        pytest.skip("/dev/shm is too small for a node")
    settings = {"hold_above": 100, "workers": 2, "job_memory_bytes": "64M"}
    cluster = LocalCluster(tempfile.mkdtemp(dir="/dev/shm"), 1, settings)
    with cluster.running():
        yield cluster
        cluster.check_stalls()


@pytest.fixture
def stalled_shares_stay(monkeypatch):
    """For a test that needs a share to wait for `release`, however late that comes.

    Otherwise a small share that is stalled is soon asked of the other holders too."""
    monkeypatch.setenv("CHUNKWISE_WITHOUT", "stuck_shares", prepend=",")


@pytest.fixture(params=[True, False], ids=["shares_stay", "default"])
def shares_stay(request):
    """Runs a test with `stalled_shares_stay`, and on the defaults. There a stalled share may have
    gone elsewhere before the fault comes, so the test cannot know which path mends it."""
    if request.param:
        request.getfixturevalue("stalled_shares_stay")
    return request.param


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("shared"), 3, {"range_bytes": 256 << 10})
    with cluster.running():
        yield cluster
        cluster.check_stalls()


@pytest.fixture
def db(shared_cluster):
    return shared_cluster.connect()


@pytest.fixture
def link(shared_cluster):
    with contextlib.closing(FaultyLink(shared_cluster, shared_cluster.nodes[0]["address"])) as made:
        yield made


@pytest.fixture
def table(db):
    """`table(columns, key, rows=())` makes a table with a fresh name."""

    def create(columns, key, rows=()):
        created = db.create_table(f"t{next(_table_numbers)}", columns, key)
        if len(rows):
            created.write(rows)
        return created

    return create


@pytest.fixture
def numbers(table):
    return table({"n": "int"}, "n", [{"n": 1}, {"n": 2}])


@pytest.fixture
def load(shared_cluster, db, tmp_path):
    """`load(texts, "options")` gives the records without their lines, or else the complaint."""

    def run(texts, options="", table=None, suffix=".csv"):
        files = []
        for text in texts if isinstance(texts, list) else [texts]:
            files.append(tmp_path / f"{len(files)}{suffix}")
            files[-1].write_bytes(text if isinstance(text, bytes) else text.encode())
        name = table.name if table else f"accounted{next(_table_numbers)}"
        words = options.split() if isinstance(options, str) else options
        done = shared_cluster.command("load", name, *files, *words, check=False)
        run.said, run.table = done.stderr, name
        if done.returncode != 0:
            assert table or name not in [each.name for each in db.tables()]
            return done.stderr
        return [tuple(v for k, v in r.items() if k != "line") for r in db.table(name).scan()]

    return run

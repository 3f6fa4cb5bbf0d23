"""A parked chunk with records of several tables holds up no purge of a sound table."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from test_erasing import files_with, rows
from test_purge_faults import QUICK, ask, folder_of, make_people, wait_for_lost_ranges


def take_away(paths):
    saved = {path: path.read_bytes() for path in paths}
    for path in saved:
        path.unlink()
    return saved


def restart_with(cluster, files):
    cluster.kill(0)
    for path, content in files.items():
        path.write_bytes(content)
    cluster.command("up", "--timeout=2", check=False)


@pytest.mark.parametrize("way", ["repacked", "as it is", "dropped"])
def test_writes_that_shared_a_chunk_with_a_lost_range_are_purged(start_cluster, way):
    cluster = start_cluster(1, **QUICK | {"flush_interval": "1h"})
    people, other, third = (make_people(cluster, name) for name in ("people", "other", "third"))
    other.purge()  # So that only segments have their records.
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: (people, other)[n % 2].write(rows([f"new{n % 2}_{n}"])), range(64)))
    people.delete([(r.customer, r.n) for r in people.scan() if r.customer.startswith("new")])
    expected, folder = list(other.scan()), folder_of(cluster, 0)
    cluster.kill(0)
    segments = {
        name: take_away(files_with(folder / "segments", f"mia_of_{name}"))
        for name in ("people", "other")
    }
    chunks = take_away((folder / "intake").iterdir() if way == "as it is" else [])
    cluster.command("up", "--timeout=2", check=False)
    wait_for_lost_ranges(cluster, 2)
    ask(cluster, "POST", "other/purge?wait=false")
    wait_until(lambda: "copies again" in str(ask(cluster, "GET", "other/purge")))

    if way == "dropped":
        cluster.connect().drop_table("people")
    else:
        restart_with(cluster, segments["people"] | chunks)
        assert people.purge(timeout=60) == [] and not files_with(cluster.folder, "new0_")
    third.delete(prefix="mia_of_third")
    assert third.purge(timeout=60) == [] and not files_with(cluster.folder, "mia_of_third")

    restart_with(cluster, segments["other"])
    cluster.up()
    wait_until(lambda: ask(cluster, "GET", "other/purge").get("done"))
    assert list(other.scan()) == expected

"""A purge does not wait for what it has no need of."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from test_erasing import files_with, rows
from test_purge_faults import QUICK, ask, make_people


@pytest.mark.parametrize("other", ["idle", "with an open load"])
def test_a_dead_draft_of_several_tables_is_hurried_as_a_whole(start_cluster, other):
    cluster = start_cluster(1, load_timeout="4min", snapshot_retention="8s", **QUICK)
    db = cluster.connect()
    make_people(cluster, "model")
    model = ask(cluster, "GET", "model")

    def add_to_draft(name):
        wanted = {"name": name, "columns": model["columns"], "key": model["key"]}
        return db._transport.change("POST", "/v1/tables", wanted, draft=5)

    db._open(add_to_draft("people")).load(rows(["mia_of_people"]))
    orders = add_to_draft("orders")
    if other != "idle":
        target = f"orders/stage?id={orders['id']}&load=7&page=0"
        assert "error" not in ask(cluster, "POST", target, rows(["tom"]))
    people = make_people(cluster)
    people.delete(prefix="mia_of_people")
    assert people.purge(timeout=90) == [] and not files_with(cluster.folder, "mia_of_people")


@pytest.mark.parametrize("name", ["people", "busy"])
def test_later_purges_do_not_hold_up_a_purge(start_cluster, name):
    cluster = start_cluster(1, **QUICK | {"node_memory_bytes": "1G"})
    db = cluster.connect()
    make_people(cluster).delete(prefix="mia_of_people")
    busy = db.create_table("busy", {"id": "int", "v": "bytes"}, "id")
    busy.load({"id": i, "v": os.urandom(100)} for i in range(600_000))
    busy.write([{"id": -1, "v": b"mia_of_busy"}])
    busy.delete([-1])
    stop, purges = threading.Event(), []

    def purge_again_and_again():
        while not stop.wait(0.02):
            busy.delete([len(purges)])
            purges.append(ask(cluster, "POST", "busy/purge?wait=false")["snapshot"])

    with ThreadPoolExecutor() as pool:
        other = pool.submit(purge_again_and_again)
        try:
            wait_until(lambda: len(purges) > 5)
            assert db.table(name).purge(timeout=100) == []
            assert not files_with(cluster.folder, f"mia_of_{name}")
        finally:
            stop.set()
        other.result()


def test_a_load_holds_up_only_the_purges_that_followed_it(start_cluster):
    cluster = start_cluster(1, load_timeout="600min", **QUICK)
    people = make_people(cluster)
    people.delete(prefix="mia_of_people")

    def post(target, body=None):
        assert "error" not in ask(cluster, "POST", f"people/{target}", body)

    post("stage?load=1&page=0", rows(["ann"]))
    with ThreadPoolExecutor() as pool:
        first = pool.submit(people.purge, timeout=60)
        wait_until(lambda: ask(cluster, "GET", "people/purge").get("snapshot"))
        post("stage?load=2&page=0", rows(["zoe_of_people"]))
        post("purge?wait=false")
        post("commit?load=1&pages=1")
        assert first.result() == []
    assert not files_with(cluster.folder, "mia_of_people")
    assert not ask(cluster, "GET", "people/purge")["done"]
    post("commit?load=2&pages=1")
    wait_until(lambda: ask(cluster, "GET", "people/purge")["done"])

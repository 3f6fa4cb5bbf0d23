"""A late copy of a write does not put erased records back on the disks."""

import json
import select
from contextlib import closing

import pytest
from detached import follower, send
from local_cluster import wait_until
from test_erasing import COLUMNS, KEY, files_with, rows
from test_purge_faults import QUICK, ask, folder_of, make_people


@pytest.mark.parametrize("route", ["write?writer=9&sequence=1", "stage?load=7&page=0"])
@pytest.mark.parametrize("delay", ["in a paused node's socket", "on its way"])
def test_a_repeat_stores_nothing_that_was_erased(start_cluster, route, delay):
    cluster = start_cluster(**QUICK)
    people, late = make_people(cluster), follower(cluster)
    others = [node for node in range(3) if node != late]
    records = rows(["zoe_gone"])

    def repeat():
        return send(cluster, late, "POST", f"/v1/tables/people/{route}&timeout=100", records)

    link = None
    if delay != "on its way":
        cluster.pause(late)
        link = repeat()
    assert "error" not in ask(cluster, "POST", f"people/{route}", records, others[0])
    if "load" in route:
        assert "error" not in ask(cluster, "POST", "people/commit?load=7&pages=1", node=others[0])
    people.delete(prefix="zoe_gone")
    away = people.purge()
    cluster.resume(late)
    with closing(link or repeat()) as link:
        link.getresponse().read()
    for node in others:
        if cluster.nodes[node]["address"] not in away:
            assert not files_with(folder_of(cluster, node), "zoe_gone")
    assert len(people) == 9


def test_a_repeat_that_a_purge_overtakes_in_the_queue_stores_nothing(start_cluster):
    cluster = start_cluster(seal_interval="12s", **QUICK | {"replace_after": "10min"})
    late = follower(cluster)
    other = (late + 1) % 3
    cluster.connect().create_table("people", COLUMNS, KEY)
    route, records = "write?writer=9&sequence=1", rows(["zoe_gone"])

    def start(route, body):
        return send(cluster, late, "POST", f"/v1/tables/people/{route}&timeout=100", body)

    def post(route, body=None):
        assert "error" not in ask(cluster, "POST", f"people/{route}", body, other)

    # After writes that come together, the node's next one waits for `seal_interval`.
    cluster.pause(late)
    links = [start(f"write?writer={n}&sequence=1", rows(["bob"])) for n in range(1, 9)]
    cluster.resume(late)
    select.select([link.sock for link in links], [], [], 100)
    links.append(start(route, records))
    post(route, records)
    post("delete-prefix", {"prefix": ["zoe_gone"]})
    post("purge?timeout=100")
    for link in links:
        with closing(link):
            link.getresponse().read()
    wait_until(lambda: not files_with(cluster.folder, "zoe_gone"))


class LateNode:
    """It has a write of "zoe_gone" in its queue, and a new one for the same chunk."""

    ROUTE = "write?writer=9&sequence=1"

    def __init__(self, start_cluster, size):
        self.cluster = start_cluster(size, seal_interval="3s", **QUICK)
        self.node = follower(self.cluster)
        self.others = [node for node in range(size) if node != self.node]
        self.people = make_people(self.cluster)
        self.cluster.pause(self.node)
        self.links = [self.start(f"write?writer={n}&sequence=1", "bob") for n in range(1, 9)]
        self.cluster.resume(self.node)
        self.finish()
        self.links = [
            self.start(self.ROUTE, "zoe_gone"),
            self.start("write?writer=10&sequence=1", "ann"),
        ]
        self.cluster.metrics(self.node)

    def start(self, route, name):
        target = f"/v1/tables/people/{route}&timeout=100"
        return send(self.cluster, self.node, "POST", target, rows([name]))

    def finish(self):
        for link in self.links:
            with closing(link):
                assert "error" not in json.load(link.getresponse())

    def erase_elsewhere(self):
        for route, body in (
            (f"{self.ROUTE}&timeout=100", rows(["zoe_gone"])),
            ("delete-prefix?timeout=100", {"prefix": ["zoe_gone"]}),
            ("purge?timeout=100", None),
        ):
            assert "error" not in ask(self.cluster, "POST", f"people/{route}", body, self.others[0])

    def erased_files(self):
        folders = (folder_of(self.cluster, node) for node in self.others)
        return [file for folder in folders for file in files_with(folder, "zoe_gone")]

    def wake_and_check(self):
        self.cluster.resume(self.node)
        self.finish()
        assert not self.erased_files()
        assert {r.customer for r in self.people.scan()} == {"ann", "bob", "mia_of_people", "tom"}
        wait_until(lambda: not files_with(self.cluster.folder, "zoe_gone"))


def test_a_chunk_from_before_a_purge_is_not_stored_after_it(start_cluster):
    late = LateNode(start_cluster, 3)
    late.cluster.pause(late.node)
    late.erase_elsewhere()
    late.wake_and_check()


def test_a_forgotten_repeat_goes_while_writes_trickle_in(start_cluster):
    cluster = start_cluster(1, max_writers=2, orphan_after="2s", **QUICK)
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    route = "people/write?writer=9&sequence=1&first_tried_after=1"
    assert "error" not in ask(cluster, "POST", route, rows(["zoe_gone"]))
    for _ in range(3):
        cluster.connect().table("people").write(rows(["bob"]))
    people.delete(prefix="zoe_gone")
    people.purge()
    assert "too old" in str(ask(cluster, "POST", route, rows(["zoe_gone"])))

    def has_gone():
        people.write(rows(["bob"]))
        return not files_with(cluster.folder, "zoe_gone")

    wait_until(has_gone)

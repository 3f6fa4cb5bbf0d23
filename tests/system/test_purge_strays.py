"""A late copy of a write does not put erased records back on the disks."""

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

"""A late copy of a write does not put erased records back on the disks."""

from contextlib import closing

import pytest
from detached import follower, send
from test_erasing import files_with, rows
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

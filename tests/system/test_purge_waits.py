"""A purge does not wait for what it has no need of."""

import pytest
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

"""Listing, describing, widening, ageing and dropping a table, by command and from Python."""

from datetime import datetime, timedelta, timezone

import pytest
from local_cluster import wait_until

import chunkwise

NOW = datetime.now(timezone.utc)


@pytest.mark.parametrize("by_command", [True, False])
def test_a_tables_life(shared_cluster, db, table, by_command):
    rows = [{"id": 1, "at": NOW - timedelta(days=400)}, {"id": 2, "at": NOW}]
    made = table({"id": "int", "at": "timestamp"}, "id", rows)
    command = shared_cluster.command
    assert made.name in command("tables").stdout.split()

    if by_command:
        command("add-column", made.name, "note", "str")
        command("retention", made.name, "--column", "at", "--keep", "90d")
    else:
        made.add_column("note", "str")
        made.set_retention("at", timedelta(days=90))
    described = command("describe", made.name).stdout
    assert "note" in described and "str?" in described

    def left():
        return [(record["id"], record["note"]) for record in map(dict, db.table(made.name).scan())]

    wait_until(lambda: left() == [(2, None)], what="the old record to expire")

    command("drop", made.name)
    with pytest.raises(chunkwise.InvalidInput, match=made.name):
        db.table(made.name)

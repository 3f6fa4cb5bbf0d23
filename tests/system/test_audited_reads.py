"""Reads and failed sign-ins are on the audit record, summed."""

import json

import pytest
from local_cluster import wait_until

import chunkwise


def test_reads_and_failed_sign_ins_are_summed_and_outlive_a_stop(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="256M")
    db = cluster.connect()
    db.create_table("t", {"n": "int", "pan": "str"}, "n").write(
        {"n": n, "pan": f"{n * 7919:016}"} for n in range(2000)
    )

    def sums(action, field="requests"):
        return sum(event[field] for event in db.audit() if event.action.endswith(action))

    with chunkwise.connect(cluster.folder, token=db.users.add("ann")) as ann:
        db.users.grant("ann", "read", "t")
        table = ann.table("t")
        assert len(list(table.scan())) == 2000
        (scan,) = wait_until(lambda: db.audit(user="ann", table="t"))
        token_id = ann.users.list()[0].tokens[0]["id"]
        assert (scan.action, scan.token_id) == ("POST /v1/tables/t/scan", token_id)
        assert scan.address.startswith("127.")
        wait_until(lambda: sums("/scan", "bytes") > 2000 * 16)

        for n in range(50):
            table.get(n)
        wait_until(lambda: sums("/get") == 50)
        for _ in range(5):
            with pytest.raises(chunkwise.Denied):
                chunkwise.connect(cluster.folder, token="cw_mistyped").tables()
        assert {event.user for event in ann.audit()} == {"ann"}
        table.get(0)
    cluster.command("down")
    cluster.up()

    assert (sums("/get"), sums("sign in")) == (51, 5)
    assert len([event for event in db.audit() if "requests" in event]) <= 6
    assert "cw_mistyped" not in json.dumps(db.audit())
    assert "requests, " in cluster.command("audit", "--user", "ann").stdout

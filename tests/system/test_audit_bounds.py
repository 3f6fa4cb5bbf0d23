"""The audit record keeps each user's events, in one order, within its disk and memory."""

import http.client
import json
import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from ledgers import connect_through
from local_cluster import wait_until
from test_machine_faults import fleet  # noqa: F401
from test_machines import HOSTS, machines  # noqa: F401

import chunkwise

ENDLESS = chunkwise.Source("def f(t):\n    while True: pass", "f")


def new_user(cluster, name):
    return chunkwise.connect(cluster.folder, token=cluster.connect().users.add(name))


def send(cluster, method, target):
    link = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=120)
    link.request(method, target, headers={"authorization": f"Bearer {cluster.token}"})
    return link


def record_of(node):
    return "".join(file.read_text() for file in Path(node["dir"]).glob("audit/*.jsonl"))


def test_a_flood_pushes_out_only_its_own_like(start_cluster):
    most = 256 << 10
    cluster = start_cluster(2, audit_bytes=most, node_memory_bytes="1G")
    ann, bob = new_user(cluster, "ann"), new_user(cluster, "bob")
    count = chunkwise.Source("def f(t, text): return len(t)  # the count", "f")
    ann.create_table("payroll", {"id": "int"}, "id").run(count, text="by ann")
    ann.users.grant("bob", "read", "payroll")
    bob.table("payroll").run(count, text="by bob")
    own = bob.create_table("own", {"id": "int"}, "id")
    own.purge()
    kept = "by ann", "by bob", "bob/grant", "own/purge", "POST /v1/users", "# the count"
    wait_until(lambda: all(text in record_of(node) for text in kept for node in cluster.nodes))
    for number in range(80):
        source = chunkwise.Source(f"def f(t, text): return {number}  # {'x' * 8000}", "f")
        own.run(source, text=f"flood {number} {'x' * 8000}")
        for _ in range(4):
            with pytest.raises(chunkwise.InvalidInput):
                bob.tag("x" * 1900)
    cluster.command("down")
    for node in cluster.nodes:
        record = record_of(node)
        assert len(record) <= 2 * most
        assert [text for text in kept if text not in record] == []
    assert not all("flood 0 " in record_of(node) for node in cluster.nodes)
    assert any("flood 79 " in record_of(node) for node in cluster.nodes)


def test_a_flood_under_many_names_leaves_the_events_on_others_tables(start_cluster):
    cluster = start_cluster(1, audit_bytes=512 << 10, node_memory_bytes="1G")
    db, bob = cluster.connect(), new_user(cluster, "bob")
    for name in "common", "secret", "forbidden":
        db.create_table(name, {"id": "int"}, "id")
        db.users.grant("bob", "read", name)
    count = chunkwise.Source("def f(t, text, other=None): return len(t)", "f")
    own = bob.create_table("own", {"id": "int"}, "id")
    own.run(count, text="flood")
    bob.table("common").run(count, text="flood", other=own)
    bob.table("secret").run(count, text="read alone")
    bob.table("common").run(count, text="read beside", other=bob.table("secret"))
    for name in "forbidden", "unknown":
        with pytest.raises(chunkwise.Error):
            bob.drop_table(name)
    cluster.command("down")
    # As if he had done the same under 1,100 further names.
    lines = record_of(cluster.nodes[0]).splitlines()
    flood = "".join(f"{line}\n" for line in lines if re.search("flood|unknown", line))
    flood = "".join(re.sub('"(unkn)?own"', f'"t{n}"', flood) for n in range(1100))
    Path(cluster.nodes[0]["dir"], "audit/events.1.jsonl").write_text(flood)
    cluster.up()
    for _ in range(10):
        cluster.connect().table("own").run(count, text="x" * 15_000)
    cluster.command("down")
    record = record_of(cluster.nodes[0])
    assert len(record) <= 512 << 10
    kept = "read alone", "read beside", "DELETE /v1/tables/forbidden"
    assert [text for text in kept if text not in record] == []


@pytest.mark.parametrize("padding", ["names", "values"])
def test_an_event_that_is_longer_than_its_share_is_shortened(start_cluster, padding):
    cluster = start_cluster(1, audit_bytes=256 << 10, node_memory_bytes="1G")
    db, bob = cluster.connect(), new_user(cluster, "bob")
    common = [f"common{n}" for n in range(12)]
    for name in "secret", *common:
        db.create_table(name, {"id": "int"}, "id")
        db.users.grant("bob", "read", name)
    count = chunkwise.Source("def f(t, **more): return len(t)", "f")
    more = {"other": bob.table("secret"), "text": "\\" * 7900}
    if padding == "names":
        more = {f"p{n}".ljust(2000, "é"): bob.table("secret") for n in range(32)}
    bob.table("common0").run(count, **more)
    (job,) = {event["id"] for event in db.audit(user="bob", table="secret")}
    for name in common * 4:
        bob.table(name).run(count, text="x" * 12_000)
    cluster.command("down")
    assert len(record_of(cluster.nodes[0])) <= 256 << 10
    cluster.up()
    (event,) = cluster.connect().audit(user="bob", table="secret")
    assert (event["id"], event["table"], event["shortened"]) == (job, "common0", True)
    assert "bob" in cluster.command("audit", "--table", "secret").stdout


def test_a_full_record_loses_its_oldest_events_whatever_their_order_on_disk(start_cluster):
    cluster = start_cluster(1, audit_bytes=256 << 10, node_memory_bytes="1G")
    new_user(cluster, "ann").create_table("t", {"id": "int"}, "id")
    cluster.command("down")
    events = map(json.loads, record_of(cluster.nodes[0]).splitlines())
    event = next(each for each in events if each.get("user") == "ann")
    # Copies that were mended lie like this, with the newer ones first.
    times = [f"2020-01-01T10:{minute:02}{event['time'][16:]}" for minute in range(60)]
    lines = [json.dumps(event | {"time": t, "x": "x" * 5000}, separators=",:") for t in times]
    mended = Path(cluster.nodes[0]["dir"], "audit/events.1.jsonl")
    mended.write_text("\n".join(reversed(lines)) + "\n")
    cluster.up()
    table = cluster.connect().table("t")
    for _ in range(5):
        table.run(chunkwise.Source("def f(t, text): pass", "f"), text="x" * 8000)
    cluster.command("down")
    record = record_of(cluster.nodes[0])
    kept = [time for time in times if time in record]
    assert 0 < len(kept) < 60 and kept == times[-len(kept) :]


@pytest.mark.parametrize("order", [1, -1])
def test_a_refusal_that_is_pushed_out_leaves_no_change_in_doubt(start_cluster, order):
    cluster = start_cluster(1, audit_bytes=256 << 10, node_memory_bytes="1G")
    ann = new_user(cluster, "ann")
    table = ann.create_table("t", {"id": "int"}, "id")
    table.write([{"id": 1}])
    ann.tag("in_the_way")
    table.write([{"id": 2}])
    job = table.submit(ENDLESS)
    table.write([{"id": 3}])
    with ThreadPoolExecutor(1) as pool:
        purge = pool.submit(table.purge)  # It waits for the job.
        wait_until(lambda: "/purge" in record_of(cluster.nodes[0]))
        job.cancel()
        assert isinstance(purge.exception(), chunkwise.InvalidInput)
    cluster.command("down")
    lines = [line for line in record_of(cluster.nodes[0]).splitlines() if "/purge" in line]
    flood = [json.loads(lines[-1]) | {"request": str(n), "body": "x" * 2000} for n in range(200)]
    lines = [*lines[::order], *(json.dumps(event, separators=",:") for event in flood)]
    Path(cluster.nodes[0]["dir"], "audit/events.jsonl").write_text("\n".join(lines) + "\n")
    cluster.up()
    cluster.connect().users.add("bob")
    cluster.command("down")
    cluster.up()
    events = cluster.connect().audit(user="ann", limit=1000)
    assert {event["status"] for event in events} == {400}


def test_a_limit_gives_the_newest_events_whatever_their_order_on_disk(start_cluster):
    db = start_cluster(1, node_memory_bytes="1G").connect()
    table = db.create_table("t", {"id": "int"}, "id")
    jobs = [table.submit(ENDLESS) for _ in range(3)]
    db.users.add("ann")
    for job in jobs:
        job.cancel()
    wait_until(lambda: sum(event.get("state") == "cancelled" for event in db.audit()) == 3)
    events = db.audit()
    assert [db.audit(limit=n) for n in range(1, 8)] == [events[:n] for n in range(1, 8)]


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
def test_a_change_is_on_record_before_it_is_answered(start_cluster, stop):
    cluster = start_cluster(1, node_memory_bytes="1G")
    db = cluster.connect()
    table = db.create_table("t", {"id": "int"}, "id")
    table.submit(ENDLESS)
    table.write([{"id": 1}])
    link = send(cluster, "POST", "/v1/tables/t/purge")  # It waits for the job.
    wait_until(lambda: "/purge" in record_of(cluster.nodes[0]))
    os.kill(cluster.nodes[0]["pid"], stop)
    wait_until(lambda: not cluster.is_running(0))
    link.close()
    first = next(line for line in record_of(cluster.nodes[0]).splitlines() if "/purge" in line)
    assert json.loads(first)["status"] == 202
    cluster.up()
    assert sum(event.action.endswith("/purge") for event in cluster.connect().audit()) == 1


def test_a_long_listing_is_whole_and_many_at_once_stay_within_memory(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="512M")
    table = cluster.connect().create_table("t", {"id": "int"}, "id")
    job = chunkwise.Source("def f(t, text): return 1", "f")
    for number in range(600):
        table.run(job, text=f"{number:03} {'x' * 15_000}")

    def peak():
        status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) << 10

    def numbers(_):
        reply = send(cluster, "GET", "/v1/audit?limit=2000&timeout=120").getresponse()
        done = [event for event in json.load(reply)["events"] if event.get("state") == "done"]
        return [int(event["parameters"].partition(" xxx")[0][-3:]) for event in done]

    before = peak()
    with ThreadPoolExecutor(48) as pool:
        assert list(pool.map(numbers, range(48))) == [list(range(600))[::-1]] * 48
    assert peak() - before < 160 << 20


def test_padding_hides_nothing_of_a_body(shared_cluster, db, table):
    people = table({"id": "int"}, "id")
    db.users.add(name := f"padded_{people.name}")
    link = http.client.HTTPConnection(shared_cluster.nodes[0]["address"])
    body = " " * 3000 + json.dumps({"table": people.name, "right": "admin"})
    headers = {"authorization": f"Bearer {shared_cluster.token}"}
    link.request("POST", f"/v1/users/{name}/grant", body, headers)
    assert link.getresponse().status == 200
    assert json.loads(db.audit(table=people.name)[0].body) == json.loads(body)


def test_the_end_of_a_draft_names_its_tables(shared_cluster, db):
    link = http.client.HTTPConnection(shared_cluster.nodes[0]["address"])

    def call(action, body=None):
        link.request(*action.split(), body, {"authorization": f"Bearer {shared_cluster.token}"})
        reply = link.getresponse()
        assert (reply.status, bool(reply.read())) == (200, True)

    for draft, end in [(71, "DELETE /v1/drafts/71"), (72, "POST /v1/drafts/72/publish")]:
        names = [f"drafted_{draft}_{letter}" for letter in "ab"]
        for name in names:
            body = {"name": name, "columns": {"id": "int"}, "key": ["id"]}
            call(f"POST /v1/tables?draft={draft}", json.dumps(body))
        call(end)
        assert [db.audit(table=name)[0].action for name in names] == [end, end]
    for name in names:
        db.drop_table(name)


@pytest.mark.parametrize("is_of_release_4", [False, True])
def test_a_node_that_has_lost_its_record_gets_it_back(start_cluster, is_of_release_4):
    cluster = start_cluster(node_memory_bytes="500M")
    names = [f"served_by_{number}" for number in range(3)]
    for number, name in enumerate(names):
        connect_through(cluster, number).users.add(name)

    def is_everywhere():
        return all(name in record_of(node) for name in names for node in cluster.nodes)

    if is_of_release_4:  # Its lines do not name their node.
        wait_until(is_everywhere, 30)
        cluster.command("down")
        for file in cluster.folder.glob("**/audit/*.jsonl"):
            file.write_text(re.sub(r',"node":\d+', "", file.read_text()))
        assert not any('"node"' in record_of(node) for node in cluster.nodes)
        cluster.up()
    for number in range(3):
        wait_until(is_everywhere, 30)
        cluster.kill(number)
        shutil.rmtree(Path(cluster.nodes[number]["dir"], "audit"))
        cluster.up()
    wait_until(is_everywhere, 30)


def test_a_node_hands_its_record_over_before_it_leaves(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="500M")
    cluster.connect().users.add("while_alone")
    cluster.command("up", "--nodes", "4")
    first, *others = cluster.nodes
    cluster.command("drain", first["address"])
    wait_until(lambda: len(cluster.status()["nodes"]) == 3)
    assert all("while_alone" in record_of(node) for node in others)


def test_each_event_is_on_three_machines(fleet):  # noqa: F811
    fleet.start(*HOSTS, found=True)
    status = fleet.await_status(HOSTS[0], lambda status: len(status["nodes"]) == 6)
    token = (fleet.machines.folder / "keys/token").read_text().strip()
    names = [f"served_by_{number}" for number in range(6)]
    for node, name in zip(status["nodes"], names, strict=True):
        link = http.client.HTTPConnection(node["address"])
        link.request("DELETE", f"/v1/tags/{name}", headers={"authorization": f"Bearer {token}"})
        link.getresponse().read()

    def has_all(host):
        files = (fleet.machines.folder / host).glob("**/audit/*.jsonl")
        record = "".join(file.read_text() for file in files)
        return all(name in record for name in names)

    wait_until(lambda: all(map(has_all, HOSTS)), 30)


def test_an_event_has_no_value_of_a_record(db, table):
    people = table({"id": "int", "ill": "str"}, "id", [{"id": 1, "ill": "A-DIAGNOSIS"}])
    job = chunkwise.Source("def f(t): return {r.id: {'ill': [r.ill]} for r in t}", "f")
    with pytest.raises(chunkwise.InvalidInput, match="A-DIAGNOSIS"):
        people.save(job, to=people.name, mode="update")
    (failed,) = (event for event in db.audit(table=people.name) if event.get("state") == "failed")
    assert failed.cause == "InvalidInput"


def test_a_listing_says_which_nodes_it_lacks(start_cluster):
    cluster = start_cluster(node_memory_bytes="500M")
    db = connect_through(cluster, 0)
    cluster.kill(2)
    for listing in db.audit, db.jobs:
        with pytest.warns(UserWarning, match=r"nodes \[\d\] did not answer"):
            listing()

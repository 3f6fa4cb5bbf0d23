"""What a stream must keep from other users, and from the disks."""

import shlex

import pytest
from local_cluster import wait_until
from test_erasing import files_with
from test_maintenance import holders_of_a_table, kill
from test_purge_faults import QUICK
from test_stream_doubts import catch_up, log_of, new_stream
from test_streams import Stream, mock, records, scripted, stream, twin  # noqa: F401

import chunkwise

# flake8: noqa: F811

REJECTS = {"table": "str", "topic": "str", "partition": "int", "offset": "int", "reason": "str"}
REJECTS |= {"key": "bytes?", "value": "bytes?"}
LOGIN = "security.protocol=sasl_plaintext\nsasl.mechanism=PLAIN\nsasl.username=ann\n"


@pytest.mark.parametrize("how", ["made it", "may read it"])
def test_rejects_go_to_no_table_of_an_outsider(shared_cluster, db, stream, scripted, how):
    user, name = f"{stream.table.name}_user", f"{stream.table.name}_rejects"
    with chunkwise.connect(shared_cluster.nodes[0]["address"], token=db.users.add(user)) as own:
        (own if how == "made it" else db).create_table(name, REJECTS, tuple(REJECTS)[:4])
    if how == "may read it":
        db.users.grant(user, "read", name)
    assert f"the user {user} " in stream.add(scripted, f"--rejects={name}", check=False)
    stream.add(scripted)
    assert f"the user {user} " in stream.command("change", f"--rejects={name}", check=False)
    db.users.grant(user, "admin" if how == "made it" else "read", stream.table.name)
    stream.command("change", f"--rejects={name}")


def test_a_reject_keeps_no_ignored_member(db, stream, mock):
    kept = {
        b'{"n":1.10, "pan":"4111", "new":1e2}': b'{"n":1.10, "pan":null, "new":1e2}',
        b'{"p\\u0061n" : [4111,{"a":"}"}],"pan":4111}': b'{"p\\u0061n" :null,"pan":null}',
        b'{"in":[{"pan":"4111\\""}],"note":"pan"}': b'{"in":[{"pan":null}],"note":"pan"}',
        b'{"n":1,"pan":"4111"': None,
        b'{"n":"x"}\0"4111"': None,
        b'[1,"4111"]': None,
        b"1,4111": None,
    }
    brokers, name = mock(1), f"{stream.table.name}_rejects"
    brokers.send(0, *kept, key=b"4111")
    brokers.send(0, None, key={"pan": "4111", "id": 1})
    for _ in range(2):  # The second time, the rejects are known for the topic's own.
        stream.command("remove", check=False)
        stream.add(brokers, "--ignore=pan", f"--rejects={name}")
        stream.reach(len(kept) + 1)
    rejects = list(db.table(name).scan())
    assert [r["value"] for r in rejects] == [*kept.values(), None]
    assert [r["key"] for r in rejects] == [None] * len(kept) + [b'{"pan":null, "id": 1}']
    assert "4111" not in str(rejects) and "value is not kept" in rejects[-2].reason


def test_a_restored_stream_leaves_out_what_it_did(start_cluster, scripted, tmp_path):
    stream, (log,) = new_stream(cluster := start_cluster(1)), scripted.partitions
    catch_up(stream, scripted, "--ignore=note", "--ignore=it's odd", "--rejects=bad")
    cluster.command("backup", tmp_path)
    (db := cluster.connect()).drop_table("t")
    printed = cluster.command("restore", tmp_path, "--table=t").stdout
    log.append({"n": 0, "note": "4111", "it's odd": 1}, b"bad")
    options = shlex.split(printed[printed.index("--topic") :])
    stream.command("add", f"--brokers={scripted.address}", *options)
    stream.reach(2)
    assert [tuple(record.values()) for record in db.table("t").scan()] == [(0, None)]


def add_with_password(stream, broker, folder, *words, check=True):
    (folder / "login").write_text(LOGIN + "sasl.password=hunter2")
    return stream.add(broker, "--properties", folder / "login", *words, check=check)


def wait_until_gone(cluster):
    wait_until(lambda: not files_with(cluster.folder, "hunter2"), what="the password's removal")


def test_a_password_leaves_the_disks_however_its_use_ends(start_cluster, scripted, tmp_path):
    stream = new_stream(cluster := start_cluster(3))
    (tmp_path / "none").write_text("")
    for end in (
        lambda: stream.command("remove"),
        lambda: stream.command("change", "--properties", tmp_path / "none"),
        lambda: cluster.connect().drop_table("t"),
    ):
        stream.command("remove", check=False)
        add_with_password(stream, scripted, tmp_path)
        assert files_with(cluster.folder, "hunter2")
        end()
        wait_until_gone(cluster)


def test_a_password_leaves_the_disks_of_nodes_that_were_away(start_cluster, scripted, tmp_path):
    """One has lost its seat in the log meanwhile, and finds its file damaged."""
    stream = new_stream(cluster := start_cluster(4, **QUICK))
    voters = set(wait_until(lambda: len(v := cluster.status()["log"]["voters"]) == 3 and v))
    add_with_password(stream, scripted, tmp_path)
    node = next(each for each in cluster.nodes[::-1] if each["address"] in voters)
    wait_until(lambda: files_with(cluster.folder / node["dir"], "hunter2"))
    kill(cluster, node["address"])
    wait_until(lambda: len(set(cluster.status()["log"]["voters"]) - {node["address"]}) == 3)
    stream.command("remove")
    (cluster.folder / node["dir"] / "commit-log-damaged").write_text("hunter2")
    cluster.up()
    wait_until_gone(cluster)


def test_an_erased_reject_is_not_written_again(start_cluster, scripted):
    """Its batch cannot commit while the table has no majority, and is then read again."""
    cluster = start_cluster(5, node_memory_bytes="400M", workers=1, replace_after="1h")
    wait_until(lambda: len(cluster.status()["log"]["voters"]) == 5)
    holders = holders_of_a_table(cluster)
    stream = Stream(cluster, (db := cluster.connect()).table("t"))
    cluster.kill(*[n for n, node in enumerate(cluster.nodes) if node["address"] in holders[:2]])
    wait_until(lambda: sum(node["up"] for node in cluster.status()["nodes"]) == 3)
    scripted.partitions = [log_of(b"erased", {"id": 2}, b"kept")]
    stream.add(scripted, "--rejects=bad")
    wait_until(lambda: len(db.table("bad")) == 2)
    db.table("bad").delete([("t", "events", 0, 0)])
    assert stream.listed("offset") == [0]
    cluster.kill_all()
    cluster.up()
    stream.reach(3)
    assert [reject["value"] for reject in db.table("bad").scan()] == [b"kept"]


def test_many_rejects_are_each_written_once(db, stream, mock):
    brokers, name = mock(1), f"{stream.table.name}_rejects"
    brokers.send(0, *[b"x"] * 9000, *records(0), b"x")
    stream.add(brokers, f"--rejects={name}")
    stream.reach(9002)
    assert len(db.table(name)) == 9001 and stream.numbers() == [0]

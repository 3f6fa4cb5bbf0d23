"""A purge finishes, and leaves nothing on any disk, whatever has gone wrong before or meanwhile."""

import contextlib
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from detached import finished, follower, report, send, stop, with_table
from local_cluster import wait_until
from test_erasing import COLUMNS, KEY, files_with, let_segments_stick, rows
from test_http import Api
from test_kept_results import NAMES, all_that_comes

import chunkwise

QUICK = dict(node_memory_bytes="400M", workers=1, flush_interval="200ms", replace_after="3s")


def ask(cluster, method, target, body=None, node=0):
    api = Api(cluster, node)
    with contextlib.closing(api.connection):
        return json.loads(api.send(method, f"/v1/tables/{target}", body)[1])


def folder_of(cluster, node):
    return cluster.folder / cluster.nodes[node]["dir"]


def make_people(cluster, name="people"):
    people = cluster.connect().create_table(name, COLUMNS, KEY)
    people.write(rows(["bob", f"mia_of_{name}", "tom"]))
    return people


def leave_a_load_open(cluster, name):
    assert "error" not in ask(
        cluster, "POST", f"{name}/stage?load=7&page=0", rows([f"mia_of_{name}"])
    )


def test_the_first_and_last_key_of_a_load_go(start_cluster):
    cluster = start_cluster(1, **QUICK)
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    people.load(rows(["aaron_gone", "bob", "zelda_gone"]))
    people.delete(prefix="aaron_gone")
    people.delete(prefix="zelda_gone")
    assert people.purge() == [] and len(people) == 3
    assert not files_with(cluster.folder, "_gone")


def test_a_load_whose_sender_has_gone_is_erased(start_cluster):
    cluster = start_cluster(load_timeout="3min", snapshot_retention="8s", **QUICK)
    people = make_people(cluster)
    leave_a_load_open(cluster, "people")
    people.delete(prefix="mia_of_people")
    people.purge()
    assert not files_with(cluster.folder, "mia_of_people")


def test_an_open_load_is_named_and_holds_up_only_its_own_table(start_cluster):
    cluster = start_cluster(1, load_timeout="24h", **QUICK)
    people, other = make_people(cluster), make_people(cluster, "other")
    leave_a_load_open(cluster, "other")
    ask(cluster, "POST", "other/purge?wait=false")
    people.delete(prefix="mia_of_people")
    assert people.purge() == [] and not files_with(cluster.folder, "mia_of_people")
    assert "a load" in str(ask(cluster, "GET", "other/purge")["waiting"])
    assert "error" not in ask(cluster, "POST", "other/commit?load=7&pages=1")
    wait_until(lambda: ask(cluster, "GET", "other/purge")["done"])
    assert len(other) == 9


def test_a_new_table_of_the_same_name_does_not_end_the_wait(start_cluster, monkeypatch):
    cluster = start_cluster(1, **QUICK)
    people = make_people(cluster)
    begin = people._change

    def begin_and_remake(*arguments, **query):
        state = begin(*arguments, **query)
        cluster.connect().drop_table("people")
        make_people(cluster)
        return state | {"done": False}

    monkeypatch.setattr(people, "_change", begin_and_remake)
    with pytest.raises(chunkwise.OutcomeUnknown, match="dropped"):
        people.purge()


@pytest.mark.parametrize("size", [3, 4], ids=["member", "former member"])
def test_a_damaged_commit_log_goes(start_cluster, size):
    cluster = start_cluster(size, **QUICK)
    people = make_people(cluster)
    address = cluster.status()["log"]["voters"][-1]
    voter = [node["address"] for node in cluster.nodes].index(address)
    people.write(rows(["zoe_gone"]))
    log = folder_of(cluster, voter) / "commit-log"
    wait_until(lambda: b"zoe_gone" in log.read_bytes())
    cluster.kill(voter)
    damaged = bytearray(log.read_bytes())
    damaged[60] ^= 1
    log.write_bytes(damaged)
    wait_until(lambda: size == 3 or address not in cluster.status()["log"]["voters"])
    cluster.up()
    people.delete(prefix="zoe_gone")
    people.purge()
    wait_until(lambda: is_done_by_all(cluster))
    assert not files_with(cluster.folder, "zoe_gone")


def is_done_by_all(cluster):
    state = ask(cluster, "GET", "people/purge")
    return state.get("done") and not state["away"]


def test_a_request_that_lay_in_a_paused_nodes_socket_goes(start_cluster):
    cluster = start_cluster(**QUICK)
    people = make_people(cluster)
    people.load(rows(["zoe"]))
    cluster.pause(2)
    for node in 0, 1:
        ask(cluster, "POST", "people/delete-prefix", {"prefix": ["mia_of_people", node]}, node)
    people.delete(prefix="mia_of_people")
    people.purge()
    cluster.resume(2)
    wait_until(lambda: is_done_by_all(cluster))
    assert not files_with(cluster.folder, "mia_of_people")


def test_an_unread_manifest_is_named_until_it_can_go(start_cluster):
    cluster = start_cluster(1, **QUICK)
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    people.load(rows(["bob", "zoe_gone"]))
    make_people(cluster, "other").purge()  # So that only segments have their records.
    cluster.kill(0)
    for name in "manifest", "manifest-copy":
        with open(folder_of(cluster, 0) / name, "ab") as manifest:
            manifest.write(b"!")
    cluster.command("up", "--timeout=2", check=False)
    wait_for_lost_ranges(cluster, 2)
    cluster.command("give-up-ranges", "people", "--accept-loss")
    ask(cluster, "POST", "people/purge?wait=false")
    wait_until(lambda: "manifest-unread" in str(ask(cluster, "GET", "people/purge")))
    cluster.command("give-up-ranges", "other", "--accept-loss")
    wait_until(lambda: is_done_by_all(cluster))
    assert not files_with(cluster.folder, "zoe_gone")


def wait_for_lost_ranges(cluster, count):
    def lost():
        said = cluster.command("status", "--json", check=False).stdout
        return len(json.loads(said or "{}").get("ranges_lost", []))

    wait_until(lambda: lost() == count)


@pytest.mark.parametrize(
    "harm", [os.unlink, lambda path: os.truncate(path, 50)], ids=["gone", "cut"]
)
def test_another_tables_lost_range_holds_up_only_its_own_purge(start_cluster, harm):
    cluster = start_cluster(1, **QUICK | {"flush_interval": "1h"})
    people, other = make_people(cluster), make_people(cluster, "other")
    other.purge()  # So that only a segment has its records.
    other.write(rows(["unsaved"]))
    cluster.kill(0)
    files = files_with(folder_of(cluster, 0) / "segments", "mia_of_other")
    saved = {path: path.read_bytes() for path in files}
    for path in files:
        harm(path)
    cluster.command("up", "--timeout=2", check=False)
    wait_for_lost_ranges(cluster, 1)
    ask(cluster, "POST", "other/purge?wait=false")
    people.delete(prefix="mia_of_people")
    assert people.purge(timeout=60) == [] and not files_with(cluster.folder, "mia_of_people")
    assert "to have its copies again" in str(ask(cluster, "GET", "other/purge")["waiting"])

    cluster.kill(0)
    for path, content in saved.items():
        path.write_bytes(content)
    cluster.up()
    assert len(other) == 12
    wait_until(lambda: ask(cluster, "GET", "other/purge").get("done"))


def test_a_node_that_stops_in_the_middle_is_not_waited_for(start_cluster):
    cluster = start_cluster(**QUICK | {"flush_interval": "20s"})
    people, events = make_people(cluster), make_people(cluster, "events")
    people.delete(prefix="mia_of_people")
    cluster.command("maintenance", cluster.nodes[2]["address"], "--minutes=60")
    stop = threading.Event()

    def write():
        while not stop.wait(0.02):
            events.write(rows(["eve"]))

    def is_past_first_trim():
        state = ask(cluster, "GET", "people/purge")
        return state.get("done") or "intake files" in str(state)

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        try:
            ask(cluster, "POST", "people/purge?wait=false")
            wait_until(is_past_first_trim)
            cluster.kill(2)
            wait_until(lambda: ask(cluster, "GET", "people/purge").get("done"))
        finally:
            stop.set()
        writer.result()
    assert not any(files_with(folder_of(cluster, node), "mia_of_people") for node in (0, 1))


def test_a_purge_that_no_node_has_finished_leaves_its_table_in_use(start_cluster):
    cluster = start_cluster(load_timeout="24h", **QUICK)
    people = make_people(cluster)
    leave_a_load_open(cluster, "people")
    ask(cluster, "POST", "people/purge?wait=false")
    make_people(cluster, "other").purge()  # So the log is trimmed past the first.
    cluster.kill_all()
    cluster.command("up", "--timeout=4", check=False)
    assert people.get(("bob", 0), timeout=60)
    assert not ask(cluster, "GET", "people/purge").get("done")


def test_a_node_that_missed_a_purge_and_the_drop_of_its_table_purges(start_cluster):
    cluster = start_cluster(**QUICK)
    people = make_people(cluster)
    log = folder_of(cluster, 2) / "commit-log"
    people.write(rows(["zoe_gone"]))
    wait_until(lambda: b"zoe_gone" in log.read_bytes())
    cluster.kill(2)
    aside = log.with_name("commit-log-damaged")
    aside.write_bytes(log.read_bytes())
    people.delete(prefix="zoe_gone")
    people.purge()
    cluster.connect().drop_table("people")
    cluster.up()  # It waits for a missed purge.
    assert not aside.exists()


def test_a_node_that_missed_a_purge_and_the_drop_of_its_table_forgets_results(start_cluster):
    cluster = with_table(start_cluster(**QUICK))
    db, node = cluster.connect(), follower(cluster)
    job = finished(cluster, node, NAMES)
    cluster.pause(node)
    db.table("t").delete([5])
    db.table("t").purge()
    db.drop_table("t")
    cluster.resume(node)
    assert b"person 5" not in all_that_comes(send(cluster, node, "GET", f"/v1/jobs/{job}/result"))


@pytest.mark.parametrize("event", ["purge", "purge and drop", "restart"])
def test_a_dropped_tables_result_stays_unless_that_table_was_purged(start_cluster, event):
    cluster = with_table(start_cluster(1, **QUICK))
    job = finished(cluster, 0, NAMES)
    cluster.connect().drop_table("t")
    if event != "restart":
        make_people(cluster).purge()
    if event == "purge and drop":
        cluster.connect().drop_table("people")
    if event != "purge":
        stop(cluster, 0)
        cluster.up()
    assert "person 5" in report(cluster, 0, job).get("value", [])


def test_a_result_at_a_tag_outlives_a_purge_and_then_a_drop(start_cluster):
    db = with_table(start_cluster(1, **QUICK)).connect()
    db.tag("q4")
    db.users.add("ann")
    job = db.table("t").submit(
        chunkwise.Source("def f(t): return sum(1 for r in t)", "f"), snapshot="q4"
    )
    assert job.result() == 10
    db.table("t").purge()
    db.drop_table("t")
    assert db.job(job.id).result() == 10


def test_a_key_at_which_a_range_once_began_goes(start_cluster):
    cluster = start_cluster(1, merge_after="1s", snapshot_retention="3s", **QUICK)
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    records = rows(["bob", "mia_gone", "tom"])
    keys = [{name: record[name] for name in KEY} for record in records]
    assert "error" not in ask(cluster, "POST", "people/presplit?ranges=3", keys)
    people.load(records)
    people.delete(prefix="mia_gone")
    people.purge()
    wait_until(lambda: ask(cluster, "GET", "people")["ranges"] == 1)
    people.purge()
    assert not files_with(cluster.folder, "mia_gone")


def test_a_new_member_of_the_log_gets_no_erased_key(start_cluster):
    cluster = start_cluster(4, **QUICK)
    people = make_people(cluster)
    people.write(rows(["zoe_gone"]))
    people.delete(prefix="zoe_gone")
    people.purge()
    wait_until(lambda: is_done_by_all(cluster))
    before = cluster.status()["log"]["voters"]
    cluster.command("drain", before[-1])
    wait_until(lambda: set(cluster.status()["log"]["voters"]) - set(before))
    assert not files_with(cluster.folder, "zoe_gone")


def return_during_a_later_purge(cluster, people):
    cluster.kill(2)
    people.delete(prefix="mia_of_people")
    assert cluster.nodes[2]["address"] in people.purge()
    assert "error" not in ask(cluster, "POST", "people/stage?load=7&page=0", rows(["eve"]))
    ask(cluster, "POST", "people/purge?wait=false")
    cluster.command("up", "--timeout=6", check=False)

    def count():
        with contextlib.suppress(OSError):
            return ask(cluster, "POST", "people/count", {}, node=2)

    return count


def test_a_missed_purge_is_done_while_a_later_one_waits(start_cluster):
    cluster = start_cluster(load_timeout="24h", **QUICK)
    people, folder = make_people(cluster), folder_of(cluster, 2)
    wait_until(lambda: files_with(folder / "segments", "mia_of_people"))
    count = return_during_a_later_purge(cluster, people)
    wait_until(lambda: (answer := count()) and "error" not in answer)
    assert not files_with(folder, "mia_of_people")
    assert not ask(cluster, "GET", "people/purge")["done"]


def test_a_later_purge_does_not_hide_one_that_was_missed(start_cluster, tmp_path, monkeypatch):
    let_segments_stick(tmp_path, monkeypatch)
    cluster = start_cluster(load_timeout="24h", **QUICK)
    people, folder = make_people(cluster), folder_of(cluster, 2)
    wait_until(lambda: files_with(folder / "segments", "mia_of_people"))
    (folder / "stuck").touch()
    count = return_during_a_later_purge(cluster, people)
    wait_until(lambda: "that it had missed, and waits for a load" in str(count()))
    db = cluster.connect()
    db.tag("timer", keep=timedelta(seconds=5))  # Time for it to ask the others.
    wait_until(lambda: not db.tags())
    assert "that it had missed" in str(count())
    wait_until(lambda: "a load" in str(ask(cluster, "GET", "people/purge")["waiting"]))
    (folder / "stuck").unlink()
    for file in files_with(folder / "segments", "mia_of_people"):
        file.unlink(missing_ok=True)
    assert "error" not in ask(cluster, "POST", "people/commit?load=7&pages=1")
    wait_until(lambda: "error" not in count())
    assert not files_with(folder_of(cluster, 2), "mia_of_people")


def test_nodes_that_are_slow_to_answer_do_not_hide_a_missed_purge(
    start_cluster, tmp_path, monkeypatch
):
    let_segments_stick(tmp_path, monkeypatch)
    cluster = start_cluster(load_timeout="24h", **QUICK)
    people, folder = make_people(cluster), folder_of(cluster, 2)
    wait_until(lambda: files_with(folder / "segments", "mia_of_people"))
    (folder / "stuck").touch()
    count = return_during_a_later_purge(cluster, people)
    for seconds in 1.8, 2.3, 2.0, 2.6:  # It asks the others every second, and waits for one.
        for node in 0, 1:
            cluster.pause(node)
        time.sleep(seconds)
        for node in 0, 1:
            cluster.resume(node)
        for _ in range(25):
            assert "records" not in (count() or {})
            time.sleep(0.05)
    wait_until(lambda: "that it had missed" in str(count()))


def test_a_purge_does_not_fail_a_save_that_replaces_its_table(start_cluster):
    cluster = start_cluster(1, **QUICK)
    db, people = cluster.connect(), make_people(cluster)
    totals = db.create_table("totals", {"id": "int", "total": "int"}, "id")
    totals.write([{"id": 1, "total": 1}])
    with ThreadPoolExecutor() as pool:
        options = dict(to="totals", mode="replace", columns=["id", "total"], key="id")
        save = pool.submit(people.save, count_slowly, {}, **options)
        wait_until(lambda: any(job["state"] != "queued" for job in db.jobs()))
        people.write(rows(["eve"]))
        totals.purge()
        assert save.result() == 1
    assert [dict(record) for record in totals.scan()] == [{"id": 2, "total": 9}]


def count_slowly(records):
    x = 0
    for i in range(40_000_000):
        x = (x * 3 + i) % 1_000_003
    return {2: len(records) + (x < 0)}


@pytest.mark.parametrize("records", ["staged", "committed", "a stranger's"])
def test_the_draft_of_a_load_that_was_run_again_is_erased(start_cluster, records):
    is_strangers = records == "a stranger's"
    timeout = "24h" if is_strangers else "3min"
    cluster = start_cluster(1, load_timeout=timeout, snapshot_retention="8s", **QUICK)
    token = cluster.connect().users.add("eve") if is_strangers else None
    with chunkwise.connect(cluster.folder, token=token) as db:
        make_people(cluster, "model")
        model = ask(cluster, "GET", "model")
        wanted = {"name": "people", "columns": model["columns"], "key": model["key"]}
        draft = db._transport.change("POST", "/v1/tables", wanted, draft=5)
        if records == "staged":
            target = f"people/stage?id={draft['id']}&load=7&page=0"
            assert "error" not in ask(cluster, "POST", target, rows(["mia_of_people"]))
        else:
            db._open(draft).load(rows(["mia_of_people"]))
    people = make_people(cluster)
    people.delete(prefix="mia_of_people")
    assert people.purge(timeout=120) == [] and not files_with(cluster.folder, "mia_of_people")

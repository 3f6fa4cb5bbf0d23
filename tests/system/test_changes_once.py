"""Every change takes effect once, whatever becomes of its request, its reply or its node.

Each test makes a change, lets another client build on it or undo it, and only then lets the retry
or the late copy arrive. That must alter nothing."""

import http.client
import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from datetime import timedelta

import pytest
from faulty_link import FaultyLink
from local_cluster import LocalCluster, wait_until

import chunkwise
from chunkwise.transport import NodeFailure

COLUMNS = {"key": "int", "value": "int"}
FEE = "def fee(t): return {r.key: r.value - 5 for r in t}\n"
FOREVER = 100 * 365 * 86_400
_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("once"), 3, {})
    with cluster.running():
        yield cluster


class Scene:
    """A table with one record, a user who may read it, and names for new ones."""

    def __init__(self, cluster, link, folder, by_command):
        self.cluster, self.link, self.folder, self.by_command = cluster, link, folder, by_command
        self.db = link.db  # Its requests pass, but for the one that is caught.
        self.name = f"t{next(_numbers)}"
        self.new = f"{self.name}_new"
        self.table = self.make(self.name, 100)

    def make(self, name, value):
        table = self.db.create_table(name, COLUMNS, "key")
        table.write([{"key": 1, "value": value}])
        return table

    def remake(self, name):
        self.db.drop_table(name)
        return self.make(name, 7)

    def file(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def either(self, call, *words):
        return (lambda: self.link.command(*words).strip()) if self.by_command else call

    def values(self, name):
        return [record.value for record in self.db.table(name).scan()]

    def user(self):
        return next((user for user in self.db.users.list() if user.name == self.name), None)

    def state(self):
        tables = [t for t in self.db.status()["tables"] if t["name"] in (self.name, self.new)]
        records = [list(self.db.table(table["name"]).scan()) for table in tables]
        described = [(t["id"], t["columns"], t["retention"]) for t in tables]
        return described, records, self.user()


# Each of these yields what marks the request and how to make it, and goes on once it has taken
# effect. It is then sent what the call returned.


def saving(scene, mode, to):
    job = scene.file("fee.py", FEE)
    yield b"save_as", scene.either(
        lambda: scene.table.save(chunkwise.Source(FEE, "fee"), to=to, mode=mode),
        *("run", f"{job}:fee", "--table", scene.name, "--save-as", to, "--mode", mode),
    )
    assert scene.values(to) == [95]
    scene.db.table(to).write([{"key": 1, "value": 50}, {"key": 2, "value": 2}])
    assert int((yield)) == 1


def save_new(scene):
    return saving(scene, "create", scene.new)


def save_replacing(scene):
    return saving(scene, "replace", scene.name)


def save_appending(scene):
    return saving(scene, "append", scene.name)


def save_detached(scene):
    words = ["run", f"{scene.file('fee.py', FEE)}:fee", "--table", scene.name, "--detach"]
    yield b"save_as", lambda: scene.link.command(*words, "--save-as", scene.name, "--mode=replace")
    wait_until(lambda: scene.values(scene.name) == [95])
    scene.table.write([{"key": 1, "value": 50}])
    assert scene.db.job((yield).strip()).result() == "1"
    wait_until(lambda: all(job.state == "done" for job in scene.db.jobs(table=scene.name)))


def load_new(scene):
    file = scene.file("rows.csv", "key,value\n1,95\n")
    yield b"/publish", scene.either(
        lambda: scene.db.load(scene.new, [{"key": 1, "value": 95}], "key"),
        *("load", scene.new, file, "--key=key"),
    )
    assert scene.values(scene.new) == [95]
    scene.remake(scene.new)
    yield


def load_more(scene):
    file = scene.file("rows.csv", "key,value\n1,95\n")
    mark = b"/write" if scene.by_command else b"/commit"
    call = scene.either(
        lambda: scene.table.load([{"key": 1, "value": 95}]), "load", scene.name, file
    )
    yield mark, call
    assert scene.values(scene.name) == [95]
    scene.table.write([{"key": 1, "value": 50}])
    yield


def restore(scene):
    scene.link.command("backup", scene.folder / "backup")
    scene.db.drop_table(scene.name)
    words = ["restore", scene.folder / "backup", "--table", scene.name]
    yield b"/publish", lambda: scene.link.command(*words)
    assert scene.values(scene.name) == [100]
    scene.db.drop_table(scene.name)
    yield


def create(scene):
    yield b"POST /v1/tables?", lambda: scene.db.create_table(scene.new, COLUMNS, "key")
    made = scene.db.table(scene.new)
    scene.db.drop_table(scene.new)
    assert (yield).id == made.id


def drop(scene):
    yield b"DELETE ", scene.either(lambda: scene.db.drop_table(scene.name), "drop", scene.name)
    scene.make(scene.name, 7)
    yield


def add_column(scene):
    yield b"/columns", scene.either(
        lambda: scene.table.add_column("note", "str"), "add-column", scene.name, "note", "str"
    )
    assert "note" in scene.db.table(scene.name).columns
    scene.remake(scene.name)
    yield


def with_times(scene):
    return scene.db.create_table(scene.new, {"at": "timestamp"}, "at")


def set_retention(scene):
    table = with_times(scene)
    yield b"/retention", scene.either(
        lambda: table.set_retention("at", timedelta(seconds=60)),
        "retention",
        scene.new,
        "--column=at",
        "--keep=60s",
    )
    assert scene.state()[0][1][2]["keep_seconds"] == 60
    table.clear_retention()
    yield


def clear_no_retention(scene):
    table = with_times(scene)
    call = scene.either(table.clear_retention, "retention", scene.new, "--keep=forever")
    yield b"/retention", call
    table.set_retention("at", timedelta(seconds=FOREVER))
    yield


def grant(scene):
    scene.db.users.add(scene.name)
    yield b"/grant", scene.either(
        lambda: scene.db.users.grant(scene.name, "read", scene.name),
        *("grant", scene.name, "read", scene.name),
    )
    assert scene.user().rights == {scene.name: "read"}
    scene.db.users.grant(scene.name, "write", scene.name)
    yield


def works(scene, token):
    with chunkwise.connect([scene.link.address], token=token) as db:
        return db.users.list()[0].name == scene.name


def add_user(scene):
    call = scene.either(lambda: scene.db.users.add(scene.name), "user", "add", scene.name)
    yield b"POST /v1/users", call
    assert len(scene.user().tokens) == 1
    assert works(scene, (yield))


def add_token(scene):
    scene.db.users.add(scene.name)
    call = scene.either(lambda: scene.db.users.add_token(scene.name), "token", "add", scene.name)
    yield b"/tokens", call
    assert len(scene.user().tokens) == 2
    assert works(scene, (yield))


def revoke_tokens(scene):
    scene.db.users.add(scene.name)
    yield b"/revoke", scene.either(
        lambda: scene.db.users.revoke_token(scene.name, "all"), "token", "revoke", scene.name, "all"
    )
    assert scene.user().tokens == []
    scene.db.users.add_token(scene.name)
    yield


def remove_user(scene):
    scene.db.users.add(scene.name)
    call = scene.either(lambda: scene.db.users.remove(scene.name), "user", "remove", scene.name)
    yield b"DELETE ", call
    assert scene.user() is None
    yield


IN_BOTH = [save_new, save_replacing, save_appending, load_new, load_more, drop, add_column]
IN_BOTH += [set_retention, clear_no_retention, grant, add_user, add_token, revoke_tokens]
IN_BOTH += [remove_user]
BY_PYTHON = [(change, False) for change in [*IN_BOTH, create]]
BY_COMMAND = [(change, True) for change in [*IN_BOTH, save_detached, restore]]
CASES = list(itertools.product(BY_PYTHON + BY_COMMAND, ["reply_lost", "request_late"]))
CASES += itertools.product(BY_PYTHON + [(restore, True)], ["paused_before", "paused_after"])


@pytest.mark.parametrize(
    "change, by_command, fault",
    [
        pytest.param(change, cli, fault, id=f"{change.__name__}-{'cli' if cli else 'py'}-{fault}")
        for (change, cli), fault in CASES
    ],
)
def test_a_change_is_made_once(cluster, tmp_path, change, by_command, fault):
    addresses = [node["address"] for node in cluster.nodes]
    leader = wait_until(lambda: cluster.status()["log"]["leader"])
    victim = (addresses.index(leader) + 1) % 3
    with closing(FaultyLink(cluster, leader)) as link, ThreadPoolExecutor(1) as pool:
        scene = Scene(cluster, link, tmp_path, by_command)
        steps = change(scene)
        mark, call = next(steps)
        link.catch(mark)
        calling = pool.submit(call)
        request = link.caught()
        try:
            if fault == "paused_before":
                cluster.pause(victim)
            if fault != "request_late":
                request.deliver(addresses[victim])
            if fault in ("reply_lost", "paused_after"):
                assert request.reply().startswith(b"HTTP/1.1 200")
            else:
                request.cut()
                calling.result()
            if fault == "paused_after":
                cluster.pause(victim)
            next(steps)
            state = scene.state()
        finally:
            request.cut()
            calling.exception()
            cluster.resume(victim)
        if fault == "request_late":
            request.deliver(addresses[victim])
        if fault in ("request_late", "paused_before"):
            request.reply()
        with pytest.raises(StopIteration):
            steps.send(calling.result())
        assert scene.state() == state


def test_a_refused_retry_ends_the_attempts_before_it(cluster):
    address = cluster.nodes[0]["address"]
    with closing(FaultyLink(cluster, address)) as link, ThreadPoolExecutor(1) as pool:
        link.db.create_table("ledger", COLUMNS, "key")
        link.catch(b"POST /v1/tables?")
        creating = pool.submit(link.db.create_table, "ledger", COLUMNS, "key")
        (request := link.caught()).cut()
        with pytest.raises(chunkwise.InvalidInput, match="already a table"):
            creating.result()
        link.db.drop_table("ledger")
        request.deliver(address)
        assert request.reply().startswith(b"HTTP/1.1 400")
        assert "ledger" not in [table.name for table in link.db.tables()]


def test_a_save_that_gets_no_answer_does_not_claim_to_have_written_nothing(cluster, tmp_path):
    address = cluster.nodes[0]["address"]
    with closing(FaultyLink(cluster, address)) as link, ThreadPoolExecutor(1) as pool:
        scene = Scene(cluster, link, tmp_path, False)
        link.catch(b"save_as")
        job = chunkwise.Source(FEE, "fee")
        saving = pool.submit(scene.table.save, job, to=scene.new, timeout=0.5)
        link.caught()
        with pytest.raises(chunkwise.OutcomeUnknown):
            saving.result()


@pytest.mark.parametrize("how", ["load", "write"])
@pytest.mark.parametrize("reads", ["first_snapshot", "latest_snapshot", "other_table"])
def test_a_save_is_refused_if_its_table_changed_after_its_first_attempt(
    cluster, tmp_path, how, reads
):
    """Where it does not read the first snapshot, only the time of that attempt can refuse it."""
    address = cluster.nodes[0]["address"]
    with closing(FaultyLink(cluster, address)) as link, ThreadPoolExecutor(1) as pool:
        scene = Scene(cluster, link, tmp_path, False)
        source = scene.make(scene.new, 100) if reads == "other_table" else scene.table
        link.catch(b"save_as")
        job, first = chunkwise.Source(FEE, "fee"), scene.table.write([]).snapshot
        snapshot = first if reads == "first_snapshot" else None
        saving = pool.submit(source.save, job, to=scene.name, mode="replace", snapshot=snapshot)
        request = link.caught()
        getattr(scene.table, how)([{"key": 2, "value": 2}])
        request.cut()
        names_key = reads == "first_snapshot" or (reads, how) == ("latest_snapshot", "load")
        reason = r"record \(2\) .* was written" if names_key else f"another {how}"
        with pytest.raises(chunkwise.InvalidInput, match=reason):
            saving.result()
        assert scene.values(scene.name) == [100, 2]


@pytest.mark.parametrize("change", [set_retention, grant])
@pytest.mark.parametrize("by_command", [False, True])
def test_an_overtaken_setting_counts_only_if_its_client_asks_again(
    cluster, tmp_path, change, by_command
):
    address = cluster.nodes[0]["address"]
    with closing(FaultyLink(cluster, address)) as link, ThreadPoolExecutor(1) as pool:
        scene = Scene(cluster, link, tmp_path, by_command)
        steps = change(scene)
        mark, call = next(steps)
        link.catch(mark)
        calling = pool.submit(call)
        request = link.caught()
        try:
            if change is grant:
                scene.db.users.grant(scene.name, "write", scene.name)
            else:
                scene.db.table(scene.new).clear_retention()
            state = scene.state()
            request.deliver(address)
            assert request.reply().startswith(b"HTTP/1.1 503") and scene.state() == state
        finally:
            request.cut()
        calling.result()
        next(steps)


def test_a_late_first_attempt_of_a_forgotten_writer_is_not_applied_again(start_cluster):
    cluster = start_cluster(1, max_writers=4)
    address = cluster.nodes[0]["address"]
    with closing(FaultyLink(cluster, address)) as link, ThreadPoolExecutor(1) as pool:
        table = link.db.create_table("t", COLUMNS, "key")
        link.catch(b"/write")
        writing = pool.submit(table.write, [{"key": 1, "value": 0}])
        (request := link.caught()).cut()
        writing.result()
        for value in range(1, 7):
            cluster.connect().table("t").write([{"key": 1, "value": value}])
        request.deliver(address)
        assert request.reply().startswith(b"HTTP/1.1 504")
        assert table.get(1).value == 6


def test_a_new_clients_first_write_can_move_on_after_writers_were_forgotten(start_cluster):
    cluster = start_cluster(1, max_writers=4)
    cluster.connect().create_table("t", COLUMNS, "key")
    for value in range(6):
        cluster.connect().table("t").write([{"key": 1, "value": value}])
    link = FaultyLink(cluster, cluster.nodes[0]["address"])
    with closing(link), ThreadPoolExecutor(1) as pool:
        link.catch(b"/write")
        writing = pool.submit(link.db.table("t").write, [{"key": 1, "value": 9}], timeout=10)
        link.caught().cut()
        assert writing.result().records == 1


@pytest.mark.parametrize("first_is_late", [False, True])
def test_a_cancelled_retry_of_a_save_reports_what_became_of_the_first_attempt(
    cluster, first_is_late
):
    db, name = cluster.connect(), f"t{next(_numbers)}"
    table = db.create_table(name, COLUMNS, "key")
    short, endless = (table.write([{"key": key, "value": 0}]).snapshot for key in (1, 2))
    source = "def f(t):\n    n = len(t)\n    while n > 1:\n        pass\n    return {0: n}"
    body = json.dumps({"source": source, "function": "f", "save_as": {"table": f"{name}_new"}})

    def send(number, snapshot):
        link = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)
        headers = {"Chunkwise-Attempt": f"7.{number}", "Chunkwise-Began": endless}
        headers["Authorization"] = f"Bearer {cluster.token}"
        link.request("POST", f"/v1/tables/{name}/jobs?snapshot={snapshot}", body, headers)
        return link.getresponse()

    with send(1, endless) as retry:
        assert retry.status == 200
        job = retry.headers["Chunkwise-Job"]
        wait_until(lambda: any(each.id == job and each.state == "running" for each in db.jobs()))
        if not first_is_late:
            assert json.load(send(0, short))["value"] == 1
        db.cancel(job)
        report = json.load(retry)
    if first_is_late:
        assert report["error"]["code"] == "Cancelled" and "error" in json.load(send(0, short))
    else:
        assert report.get("value") == 1, report
    assert (f"{name}_new" in [each.name for each in db.tables()]) != first_is_late


def test_cancel_does_not_say_that_a_retried_save_had_ended(cluster):
    db, name = cluster.connect(), f"t{next(_numbers)}"
    began = db.create_table(name, COLUMNS, "key").write([{"key": 1, "value": 0}]).snapshot
    source = "def f(t):\n    while True:\n        pass"
    body = json.dumps({"source": source, "function": "f", "save_as": {"table": f"{name}_new"}})
    headers = {"Chunkwise-Attempt": "8.1", "Chunkwise-Began": began}
    headers["Authorization"] = f"Bearer {cluster.token}"
    with closing(http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)) as link:
        link.request("POST", f"/v1/tables/{name}/jobs?detach=1", body, headers)
        job = json.load(link.getresponse())["id"]
    assert "is ending" in cluster.command("cancel", job).stdout
    assert "cancelled" in cluster.command("result", job, check=False).stderr


def test_a_save_is_made_once_by_a_client_that_knows_the_built_in_support(cluster, monkeypatch):
    db = cluster.connect()
    source = db.load("fees_from", [{"key": 1, "value": 100}], "key")
    target = db.load("fees_to", [{"key": 1, "value": 0}], "key")
    fee = chunkwise.Source(FEE, "fee")
    for _ in range(3):  # Each node's connection learns the name.
        source.run(fee)
    exchange, lost = db._transport.exchange, []

    @contextmanager
    def losing_the_first_reply(attempt, request, time_limit):
        with exchange(attempt, request, time_limit) as made:
            if request.path.endswith("/jobs") and not lost:
                lost.append(made.response.read())
                target.write([{"key": 1, "value": 7}])
                raise NodeFailure(attempt.address, TimeoutError("lost"), sent=True)
            yield made

    monkeypatch.setattr(db._transport, "exchange", losing_the_first_reply)
    assert source.save(fee, to="fees_to", mode="append") == 1
    assert lost and [record.value for record in target.scan()] == [7]

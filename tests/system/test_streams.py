"""Streams from Kafka: each record is applied once, and none is passed over in silence."""

import contextlib
import itertools
import json
import os
import signal
import threading
import time
from datetime import datetime, timezone
from decimal import Decimal

import pytest
from local_cluster import wait_until
from scripted_broker import Partition, ScriptedBroker

from rig.kafka import TOPIC, MockBrokers, kafka

COLUMNS = {"n": "int", "note": "str?"}


@pytest.fixture
def mock():
    with contextlib.ExitStack() as stack:
        yield lambda *sizes, **more: stack.enter_context(
            contextlib.closing(MockBrokers(*sizes, **more))
        )


@pytest.fixture
def scripted():
    with contextlib.closing(ScriptedBroker()) as broker:
        yield broker


@pytest.fixture
def twin():
    """Another broker with the same cluster id. A change to it makes the readers start anew."""
    with contextlib.closing(ScriptedBroker()) as broker:
        yield broker


class Stream:
    def __init__(self, cluster, table):
        self.cluster, self.table = cluster, table

    def command(self, action, *words, check=True):
        return self.cluster.command("stream", action, self.table.name, *words, check=check).stderr

    def add(self, brokers, *words, check=True):
        words = f"--brokers={brokers.address}", f"--topic={TOPIC}", *words
        return self.command("add", *words, check=check)

    def listed(self, member):
        streams = json.loads(self.cluster.command("stream", "list", "--json").stdout)
        ours = [each for each in streams if each["table"] == self.table.name]
        return [partition[member] for each in ours for partition in each["partitions"]]

    def reach(self, *offsets):
        wait_until(lambda: self.listed("offset") == list(offsets), what=f"the offsets {offsets}")

    def stop_of(self, partition):
        return wait_until(lambda: self.listed("stopped")[partition], what="the stop")

    def stop_before(self, offset):
        """Why the only partition stopped, or None if it reached that offset."""
        wait_until(lambda: self.listed("stopped")[0] or self.listed("offset") == [offset])
        return self.listed("stopped")[0]

    def numbers(self):
        return [record.n for record in self.table.scan()]


@pytest.fixture
def stream(shared_cluster, table, mock, scripted, twin):
    """It is removed before its brokers go, whose ports may then be anybody's."""
    made = Stream(shared_cluster, table(COLUMNS, "n"))
    yield made
    made.command("remove", check=False)


def compacted(milliseconds):
    return {"cleanup.policy": "delete,compact", "delete.retention.ms": milliseconds}


def records(*numbers):
    return [{"n": n} for n in numbers]


def test_nodes_share_the_partitions_and_follow_the_brokers(shared_cluster, db, stream, mock):
    brokers = mock(6, 2, compression="zstd")
    for partition in range(6):
        brokers.send(partition, *records(*range(partition, 600, 6)))
    stream.add(brokers)
    assert "already has a stream" in stream.add(brokers, check=False)
    stream.reach(*[100] * 6)
    for leader in 1, 2:
        brokers.call("partition_set_leader", TOPIC.encode(), 0, leader)
        brokers.send(0, *records(599 + leader))
    wait_until(lambda: stream.numbers() == list(range(602)) and stream.listed("lag") == [0] * 6)
    assert sorted(stream.listed("node")) == sorted(2 * [n["address"] for n in shared_cluster.nodes])
    assert f"{stream.table.name}: 6 partitions, lag 0" in shared_cluster.command("status").stdout
    db.drop_table(stream.table.name)
    assert stream.listed("offset") == []


def test_tombstones_delete_in_their_turn(stream, table, mock):
    columns = {"sum": "decimal", "at": "timestamp", "who": "str", "n": "int"}
    stream.table, brokers = table(columns, ("who", "n")), mock(1)
    rest = {"sum": "1.50", "at": "2026-01-31T14:05:00Z", "who": "é", "trace": {"a": [1]}}
    brokers.send(0, *[rest | {"n": n} for n in range(4)])
    for key in {"n": 0, "who": "é"}, ["é", 1], ["é", 2], ["nobody", 9]:
        brokers.send(0, None, key=key)
    brokers.send(0, rest | {"n": 2})
    stream.add(brokers, "--ignore=trace")
    stream.reach(9)
    at = datetime(2026, 1, 31, 14, 5, tzinfo=timezone.utc)
    expected = [(Decimal("1.50"), at, "é", n) for n in (2, 3)]
    assert [tuple(record.values()) for record in stream.table.scan()] == expected


@pytest.mark.parametrize("kind, keys", [("int", [1, 2, 3]), ("str", ["1", "null", "c"])])
def test_a_key_of_one_column_may_be_bare(stream, table, mock, kind, keys):
    stream.table, brokers = table({"n": kind}, "n"), mock(1)
    brokers.send(0, *records(*keys))
    brokers.send(0, None, key=keys[0])
    brokers.send(0, None, key=str(keys[1]).encode())
    stream.add(brokers)
    stream.reach(5)
    assert stream.numbers() == keys[2:]


def test_bare_text_is_a_key_whatever_follows_its_first_byte(stream, table, mock):
    stream.table, brokers = table({"n": "str"}, "n"), mock(1)
    keys = [' "a"', '\t["a"]', '\n{"n":"a"}', '\ufeff"a"', ""]
    brokers.send(0, *records("a", *keys))
    for key in keys:
        brokers.send(0, None, key=key.encode())
    stream.add(brokers)
    stream.reach(11)
    assert stream.numbers() == ["a"]


@pytest.mark.parametrize(
    "kind, value, key",
    [
        ("str", "ann", b'\0\0\0\0\7"ann"'),
        ("str", "ann", b"Struct{n=ann}"),
        ("str", "ann", b'"branch 7"'),
        ("int", 1, b"2"),
    ],
)
def test_a_tombstone_stops_where_kafkas_keys_are_not_the_tables(
    stream, table, mock, kind, value, key
):
    stream.table, brokers = table({"n": kind}, "n"), mock(1)
    brokers.send(0, {"n": value}, key=key)
    stream.add(brokers)
    stream.reach(1)
    stream.command("change", "--ignore=other")  # A new reader takes over.
    brokers.send(0, None, key=key)
    assert "offset 1" in str(stream.stop_before(2))
    stream.command("skip", "--partition=0", "--offset=1")
    brokers.send(0, None, key={"n": value})
    brokers.send(0, {"n": value}, key=value)
    brokers.send(0, None, key=value)
    stream.reach(5)
    assert stream.numbers() == []


@pytest.mark.known_issue("loss-2287", raises=AssertionError)
def test_a_tombstone_stops_a_stream_that_was_added_again(stream, table, mock):
    stream.table, brokers = table({"n": "str"}, "n"), mock(1)
    brokers.send(0, {"n": "ann"}, key=b"Struct{n=ann}")
    stream.add(brokers)
    stream.reach(1)
    stream.command("remove")
    stream.add(brokers, "--from=0:1")
    brokers.send(0, None, key=b"Struct{n=ann}")
    assert "offset 1" in str(stream.stop_before(2))


def test_a_framed_key_is_no_bare_text(stream, table, mock):
    stream.table, brokers = table({"n": "str"}, "n"), mock(1)
    stream.table.write(records("ann"))
    brokers.send(0, None, key=b"\0\0\0\0\7\6ann")
    stream.add(brokers)
    assert "schema registry" in str(stream.stop_before(1))


def test_a_bad_record_stops_only_its_partition_until_it_is_dealt_with(shared_cluster, stream, mock):
    brokers = mock(2)
    brokers.send(0, {"n": 0}, b"{oops", {"n": 2}, {"n": 4, "new": 1}, {"n": 6})
    stream.add(brokers)
    assert "offset 1 is bad: not valid JSON" in stream.stop_of(0)
    brokers.send(1, {"n": 1})
    stream.reach(1, 1)
    assert stream.numbers() == [0, 1]
    assert "stopped in partition 0: the record" in shared_cluster.command("status").stdout
    metrics = [shared_cluster.metrics(node) for node in range(3)]
    assert sum(each["stream_partitions_stopped"] for each in metrics) == 1
    assert sum(each["stream_lag"] for each in metrics) == 4
    assert "no bad or missing" in stream.command("skip", "--partition=1", "--offset=1", check=False)
    stream.command("skip", "--partition=0", "--offset=1")
    assert "'new'" in stream.stop_of(0)
    stream.table.add_column("new", "int?")
    stream.reach(5, 1)
    assert stream.numbers() == [0, 1, 2, 4, 6] and stream.table.get(4).new == 1
    assert stream.listed("stopped") == [None, None]


def test_a_table_of_rejects_takes_every_bad_record(db, stream, mock):
    bad = [b"", b" ", b"null", b"[]", b'[{"n":7}]', b'{"n":7}{"n":8}', b'{"n":7,"note":"\xff"}']
    bad += [b"{}", b'{"n":"x"}', b'{"n":1e99}', b'{"n":7,"n":8}', b'{"n":7,"note":[]}', b"\0\1"]
    keys = [None, b"", b"\xff", b"[]", b"[0,1]", b"[0],[1]", b"{}", b'"x"']
    brokers = mock(1)
    brokers.send(0, {"n": 0}, *bad, {"n": 1})
    for key in keys:
        brokers.send(0, None, key=key)
    stream.add(brokers)
    stream.stop_of(0)
    assert "not a table of" in stream.command("change", "--rejects", stream.table.name, check=False)
    stream.command("change", f"--rejects={stream.table.name}_rejects")
    stream.reach(len(bad) + len(keys) + 2)
    rejects = list(db.table(f"{stream.table.name}_rejects").scan())
    assert [r["value"] for r in rejects] == bad + [None] * len(keys)
    assert [r["key"] for r in rejects[len(bad) :]] == keys
    assert all(f"offset {r.offset} is bad" in r.reason for r in rejects)
    assert stream.numbers() == [0, 1]


def test_only_committed_transactions_count_and_markers_leave_no_lag(stream, scripted):
    (log,) = scripted.partitions
    log.append(*records(0, 1), producer=1)
    log.append(*records(2), b"bad", producer=2)
    log.end_transaction(2, commits=False)
    log.end_transaction(1, commits=True)
    log.append(*records(3), producer=2)
    log.append(*records(4))
    stream.add(scripted)
    stream.reach(6)
    assert stream.numbers() == [0, 1]
    log.end_transaction(2, commits=True)
    stream.reach(9)
    assert stream.numbers() == [0, 1, 3, 4]
    wait_until(lambda: stream.listed("lag") == [0])


def test_compaction_leaves_gaps_and_an_added_partition_is_read_from_its_start(stream, scripted):
    scripted.settings, (log,) = compacted(10**8), scripted.partitions
    log.append(*records(-1))
    stream.add(scripted, "--from=latest")
    log.append(..., {"n": 0}, ..., {"n": 1}, ...)
    log.append(..., ...)
    added = Partition()
    added.append(*records(2, 3))
    scripted.partitions.append(added)
    stream.reach(8, 2)
    assert stream.numbers() == [0, 1, 2, 3]


def test_a_batch_that_fails_its_checksum_is_not_passed_over(stream, scripted):
    (log,) = scripted.partitions
    for n in range(3):
        log.append({"n": n})
    sound = log.batches[1][2]
    log.batches[1][2] = sound.replace(b": 1", b": 7")
    stream.add(scripted)
    assert "CRC" in stream.stop_of(0) and stream.numbers() == [0]
    log.batches[1][2] = sound
    stream.reach(3)
    assert stream.numbers() == [0, 1, 2]


@pytest.mark.parametrize("remedy", ["skip", "rejects"])
def test_offsets_that_the_broker_no_longer_has(db, stream, scripted, remedy):
    (log,) = scripted.partitions
    log.append(*records(0, 1, 2))
    log.append(*records(3))
    log.start = 3
    stream.add(scripted, "--from=0:1")
    assert "no longer has the offsets 1 to 2" in stream.stop_of(0) and stream.numbers() == []
    if remedy == "skip":
        stream.command("skip", "--partition=0", "--offset=1")
    else:
        stream.command("change", "--rejects=gaps")
    stream.reach(4)
    assert stream.numbers() == [3]
    assert remedy == "skip" or [r.offset for r in db.table("gaps").scan()] == [1]


def test_a_topic_that_was_made_anew_stays_stopped_when_it_grows(stream, scripted):
    scripted.partitions[0].append(*records(0, 1))
    stream.add(scripted)
    stream.reach(2)
    scripted.partitions = [Partition()]
    assert "made anew" in stream.stop_of(0)
    scripted.partitions[0].append(*records(2, 3, 4))
    scripted.partitions.append(Partition())
    stream.command("change", "--rejects=unused")
    scripted.partitions[1].append(*records(5))
    stream.reach(2, 1)
    assert "made anew" in stream.stop_of(0) and stream.numbers() == [0, 1, 5]


def test_a_topic_that_was_made_anew_and_grew_while_the_nodes_were_down(scripted, start_cluster):
    cluster = start_cluster(1)
    stream = Stream(cluster, cluster.connect().create_table("t", COLUMNS, "n"))
    scripted.partitions[0].append(*records(0, 1))
    stream.add(scripted)
    stream.reach(2)
    cluster.kill_all()
    scripted.partitions = [Partition()]
    scripted.partitions[0].append(*records(2, 3, 4))
    cluster.up()
    assert "made anew" in str(stream.stop_before(3)) and stream.numbers() == [0, 1]


@pytest.mark.parametrize(
    "values, at, goes_on",
    [
        pytest.param([{"n": 0}, ..., {"n": 2}], 0, True, id="same"),
        pytest.param([..., ..., {"n": 2}], 0, False, id="no-earlier-record"),
        pytest.param([{"n": 1}, ..., {"n": 2}], 0, False, id="other-value"),
        pytest.param([{"n": 0}, ..., {"n": 2}], 7, False, id="other-time"),
        pytest.param([{"n": 0}, {"n": 1}, {"n": 2}], 0, False, id="record-in-the-gap"),
        pytest.param([{"n": 0}], 0, False, id="end-in-the-gap"),
    ],
)
def test_a_reader_goes_on_only_in_the_log_that_was_read(
    stream, scripted, twin, values, at, goes_on
):
    scripted.settings = twin.settings = compacted(10**8)
    scripted.partitions[0].append({"n": 0}, ...)
    twin.partitions[0].append(*values, at=at)
    stream.add(scripted)
    stream.reach(2)
    stream.command("change", f"--brokers={twin.address}")
    stop = stream.stop_before(3)
    assert stop is None if goes_on else "made anew" in str(stop)
    assert stream.numbers() == ([0, 2] if goes_on else [0])


def test_an_expiry_of_the_last_record_that_nobody_saw_needs_an_operator(stream, scripted, twin):
    for broker in scripted, twin:
        broker.partitions[0].append({"n": 0})
    twin.partitions[0].append({"n": 1})
    twin.partitions[0].start = 1
    stream.add(scripted)
    stream.reach(1)
    stream.command("change", f"--brokers={twin.address}")
    assert "have expired" in str(stream.stop_before(2)) and stream.numbers() == [0]
    stream.command("skip", "--partition=0", "--offset=1")
    stream.reach(2)
    assert stream.numbers() == [0, 1]


@pytest.mark.parametrize("remedy", ["skip", "rejects"])
@pytest.mark.parametrize("in_its_place", [b"bad", b'{"n":1}'])
def test_the_last_record_may_be_a_bad_one(stream, scripted, twin, remedy, in_its_place):
    scripted.partitions[0].append({"n": 0}, b"bad")
    twin.partitions[0].append({"n": 0}, in_its_place, {"n": 2})
    if remedy == "skip":
        stream.add(scripted)
        stream.stop_of(0)
        stream.command("skip", "--partition=0", "--offset=1")
    else:
        stream.add(scripted, f"--rejects={stream.table.name}_rejects")
    stream.reach(2)
    stream.command("change", f"--brokers={twin.address}")
    assert (stream.stop_before(3) is None) == (in_its_place == b"bad")


def test_a_change_to_another_kafka_cluster_is_refused(stream, mock):
    own, other = mock(1), mock(1)
    stream.add(own)
    refusal = stream.command("change", f"--brokers={other.address}", check=False)
    assert "another Kafka cluster" in refusal
    own.send(0, *records(0))
    stream.reach(1)


def test_another_kafka_cluster_at_the_same_address_is_waited_out(scripted, start_cluster):
    cluster = start_cluster(1)
    stream = Stream(cluster, cluster.connect().create_table("t", COLUMNS, "n"))
    stream.add(scripted)
    cluster.kill_all()
    own, scripted.cluster_id = scripted.cluster_id, "other"
    scripted.partitions[0].append(*records(0))
    cluster.up()
    assert "another Kafka cluster" in str(stream.stop_before(1)) and stream.numbers() == []
    scripted.cluster_id = own
    stream.reach(1)


@pytest.mark.parametrize("case", ["stays-connected", "took-no-record", "gap-at-the-last-record"])
def test_every_replaced_log_is_noticed(stream, scripted, twin, case):
    scripted.partitions[0].append(*records(0, 1))
    twin.partitions[0].append({"n": 2}, ... if "gap" in case else {"n": 3}, {"n": 4})
    stream.add(scripted, "--from", "latest" if case == "took-no-record" else "earliest")
    stream.reach(2)
    if case == "stays-connected":
        scripted.partitions = twin.partitions
    else:
        stream.command("change", f"--brokers={twin.address}")
    assert "made anew" in str(stream.stop_before(3))


def test_a_log_that_is_truncated_between_two_fetches_of_a_batch_is_read_again(stream, scripted):
    (old,), new = scripted.partitions, Partition()
    for log in old, new:
        log.append({"n": 0})
    stream.add(scripted)
    stream.reach(1)
    new.append(*records(1, 2, 3))

    def fetch_and_truncate(offset, room):
        answer = Partition.fetch(old, offset, room)
        if b"-2" in answer:
            scripted.partitions = [new]
        return answer

    old.fetch = fetch_and_truncate
    old.append(*records(1, -2))
    stream.reach(4)
    assert stream.numbers() == [0, 1, 2, 3]


def test_a_replaced_log_is_noticed_when_it_ends_in_a_gap(stream, scripted, twin):
    scripted.partitions[0].append({"n": 0})
    twin.partitions[0].append({"n": 1})
    twin.partitions[0].append(...)
    stream.add(scripted)
    stream.reach(1)
    scripted.partitions = twin.partitions
    assert "made anew" in str(stream.stop_before(2))


def test_a_stream_may_start_after_a_long_gap(stream, scripted):
    (log,) = scripted.partitions
    log.append({"n": 0}, *[...] * 500)
    log.append({"n": 1}, producer=1)
    log.end_transaction(1, commits=False)
    stream.add(scripted, "--from=latest")
    log.append({"n": 2})
    assert stream.stop_before(504) is None and stream.numbers() == [2]


def test_a_running_reader_outlives_the_expiry_of_its_last_record(stream, scripted):
    (log,) = scripted.partitions
    log.append({"n": 0})
    stream.add(scripted)
    stream.reach(1)
    log.start = 1
    log.append({"n": 1})
    assert stream.stop_before(2) is None and stream.numbers() == [0, 1]


def test_an_operator_can_vouch_for_a_log_that_lacks_the_last_record(stream, scripted, twin):
    scripted.partitions[0].append(*records(0, 1))
    twin.partitions[0].append({"n": 0}, ..., {"n": 2})
    stream.add(scripted)
    stream.reach(2)
    scripted.partitions = twin.partitions
    assert "only compacted" in str(stream.stop_before(3)) and stream.numbers() == [0, 1]
    stream.command("skip", "--partition=0", "--offset=2")
    stream.reach(3)
    assert stream.numbers() == [0, 1, 2]


@contextlib.contextmanager
def withholding_bounds(broker):
    asked, released = threading.Event(), threading.Event()
    broker.before = lambda request: request == "offsets" and (asked.set(), released.wait())
    try:
        yield asked
    finally:
        released.set()


def test_a_broker_that_never_gives_its_bounds_holds_up_nothing(scripted, start_cluster):
    cluster = start_cluster(1)
    first, second = (Stream(cluster, cluster.connect().create_table(n, COLUMNS, "n")) for n in "ab")
    for stream in first, second:
        stream.add(scripted)
    with withholding_bounds(scripted) as asked:
        scripted.partitions[0].start = scripted.partitions[0].end = 1
        assert asked.wait(60)
        first.command("remove")
        assert "cannot read the topic" in second.stop_of(0)
        os.kill(cluster.nodes[0]["pid"], signal.SIGTERM)
        wait_until(lambda: not cluster.is_running(0))


def test_bounds_that_come_late_are_given_up_and_asked_for_again(stream, scripted):
    """The delay is over the 5 s that a node waits, and under the minute that its socket does."""
    (log,), delays = scripted.partitions, [10]
    stream.add(scripted)
    scripted.before = lambda request: request == "offsets" and delays and time.sleep(delays.pop())
    assert "Timed out" in stream.command("change", "--ignore=x", check=False)
    delays.append(6)
    log.start = log.end = 1
    wait_until(lambda: "no longer has" in stream.stop_of(0))


def test_a_refused_scram_login_names_the_librarys_fault(stream, scripted, tmp_path):
    lines = ["security.protocol=sasl_plaintext", "sasl.mechanism=SCRAM-SHA-512"]
    (tmp_path / "p").write_text("\n".join([*lines, "sasl.username=ann", "sasl.password=hunter2"]))
    refusal = stream.add(scripted, "--properties", tmp_path / "p", check=False)
    assert "SASL authentication error" in refusal and "hunter2" not in refusal
    assert ("librdkafka 2.6.1 or later" in refusal) == (kafka.rd_kafka_version() < 0x02060100)


def test_a_restore_says_where_its_stream_goes_on(start_cluster, mock, tmp_path):
    cluster, brokers = start_cluster(1), mock(2)
    db = cluster.connect()
    stream = Stream(cluster, db.create_table("t", COLUMNS, "n"))
    brokers.send(1, *records(0, 1))
    stream.add(brokers)
    stream.reach(0, 2)
    stream.table.delete([0])
    cluster.command("backup", tmp_path)
    db.drop_table("t")
    brokers.send(1, *records(2))
    offsets = cluster.command("restore", tmp_path).stdout.split()[-1]
    stream.table = db.table("t")
    stream.add(brokers, "--from", offsets)
    stream.reach(0, 3)
    assert stream.numbers() == [1, 2]
    stream.command("remove")


def test_only_administrators_add_streams_and_passwords_are_never_shown(
    shared_cluster, db, stream, mock, tmp_path
):
    brokers, file = mock(1), tmp_path / "kafka.properties"
    token = db.users.add("streamer")
    db.users.grant("streamer", "admin", stream.table.name)
    file.write_bytes(b"\xef\xbb\xbf# Ours\r\nsasl.username = ann\r\nsasl.password=hunter2\r\n")
    assert "Denied" in stream.add(brokers, "--properties", file, "--token", token, check=False)
    assert "no offset 5" in stream.add(brokers, "--properties", file, "--from=0:5", check=False)
    stream.add(brokers, "--properties", file)
    for line, cause in [
        ("isolation.level=read_uncommitted", "cannot set 'isolation.level'"),
        ("security.protocol=tin", "security.protocol"),
        ("hunter2", "line 1 of"),
    ]:
        file.write_text(line)
        assert cause in stream.command("change", "--properties", file, check=False)
    shown = [shared_cluster.command(word, "--json").stdout for word in ("status", "audit")]
    assert all(brokers.address in text for text in shown)
    shown += [log.read_text() for log in shared_cluster.folder.rglob("*.log")]
    assert not any("hunter2" in text for text in shown)
    assert (
        brokers.address not in shared_cluster.command("status", "--json", "--token", token).stdout
    )


def test_brokers_that_are_away_are_reported_and_waited_for(stream, mock):
    brokers = mock(1)
    stream.add(brokers)
    brokers.call("broker_set_rtt", 1, 6000)
    assert f"cannot read the topic '{TOPIC}'" in stream.stop_of(0)
    brokers.call("broker_set_rtt", 1, 0)
    brokers.send(0, *records(0))
    wait_until(lambda: stream.numbers() == [0] and stream.listed("stopped") == [None])


def test_each_record_is_applied_once_while_nodes_and_leaders_fail(mock, start_cluster):
    """A record that came twice would only overwrite itself, so each is deleted once it is seen."""
    cluster, brokers = start_cluster(4), mock(8)
    db = cluster.connect()
    stream = Stream(cluster, db.create_table("t", COLUMNS, "n"))
    stream.add(brokers)
    seen, sent, done = [0] * 8, [0] * 8, threading.Event()

    def produce():
        for partition in itertools.takewhile(
            lambda _: not done.wait(0.002), itertools.cycle(range(8))
        ):
            brokers.send(partition, {"n": 8 * sent[partition] + partition})
            sent[partition] += 1

    def take_all_that_was_sent():
        wanted, deadline = list(sent), time.monotonic() + 60
        while any(have < want for have, want in zip(seen, wanted)):
            assert time.monotonic() < deadline
            numbers = stream.numbers()
            for n in numbers:
                assert n // 8 == seen[n % 8]
                seen[n % 8] += 1
            stream.table.delete(numbers)

    def leader():
        return wait_until(lambda: [n for n in range(4) if cluster.metrics(n)["log_leader"]])[0]

    producer = threading.Thread(target=produce)
    producer.start()
    try:
        for step, fault in itertools.product([1, 0], [cluster.pause, cluster.kill]):
            wait_until(lambda: min(sent) > max(seen))
            take_all_that_was_sent()
            fault(node := (leader() + step) % 4)
            time.sleep(0.1)
            take_all_that_was_sent()
            cluster.resume(node)
            cluster.up()
            wait_until(lambda: len(set(stream.listed("node")) - {""}) == 4)
        cluster.kill_all()
        cluster.up()
    finally:
        done.set()
        producer.join()
    take_all_that_was_sent()
    stream.reach(*sent)
    assert stream.numbers() == []

"""A stream that cannot be sure says so, and one that is only slowed down goes on."""

import contextlib
import http.client
import json
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from local_cluster import wait_until
from scripted_broker import Partition, ScriptedBroker, ScriptedHandler
from test_http import Api
from test_node_memory import staying_within_budget
from test_streams import COLUMNS, Stream, compacted, records

from rig.kafka import TOPIC

OLD_ID, NEW_ID = b"o" * 16, b"n" * 16


@pytest.fixture
def broker():
    with contextlib.closing(ScriptedBroker()) as made:
        yield made


def new_stream(cluster, name="t"):
    return Stream(cluster, cluster.connect().create_table(name, COLUMNS, "n"))


@pytest.fixture
def stream(broker, start_cluster):
    return new_stream(start_cluster(1))


def log_of(*values, start=0):
    log = Partition()
    log.append(*values)
    log.start = start
    return log


@contextlib.contextmanager
def nodes_down(stream):
    stream.cluster.kill_all()
    yield
    stream.cluster.up()


def catch_up(stream, broker, *words):
    stream.add(broker, *words)
    stream.reach(*[log.end for log in broker.partitions])
    wait_until(lambda: set(stream.listed("lag")) == {0})


@pytest.mark.parametrize(
    "numbers, start",
    [((2, 3), 0), ((2, 3), 2), ((2, 3, 4), 2)],
    ids=["as-long", "empty", "expired"],
)
def test_a_topic_that_was_made_anew_does_not_pass_for_the_old(stream, broker, numbers, start):
    broker.partitions = [log_of(*records(0, 1))]
    catch_up(stream, broker, "--rejects=bad")
    with nodes_down(stream):
        broker.partitions = [log_of(*records(*numbers), start=start)]
    wait_until(lambda: stream.listed("stopped")[0] or stream.listed("lag") == [0])
    assert stream.listed("lag") != [0]
    assert "made anew" in stream.stop_of(0) and stream.numbers() == [0, 1]


def test_an_idle_reader_notices_a_new_topic_of_the_same_length(stream, broker):
    broker.partitions = [log_of(*records(0, 1))]
    catch_up(stream, broker)
    broker.partitions = [log_of(*records(2, 3))]
    assert "made anew" in stream.stop_of(0) and stream.listed("lag") == [None]


def test_an_expiry_that_a_reader_saw_is_remembered(stream, broker):
    broker.topic_id, broker.settings = OLD_ID, compacted(10**8)
    broker.partitions = [log := log_of(*records(0, 1))]
    catch_up(stream, broker)
    log.start = 2
    log.append(...)
    stream.reach(3)
    with nodes_down(stream):
        log.append(*records(2))
    assert stream.stop_before(4) is None and stream.numbers() == [0, 1, 2]


def commit(log, *numbers):
    for n in numbers:
        log.append({"n": n}, producer=1)
        log.end_transaction(1, commits=True)


@pytest.mark.parametrize("rest", [records(3), []], ids=["inside", "at-the-end"])
@pytest.mark.parametrize("settings", [compacted(1), None], ids=["told", "untold"])
def test_a_gap_that_may_have_held_tombstones_stops_a_partition(stream, broker, settings, rest):
    broker.settings, broker.partitions = settings, [log := log_of({"n": 0}, ..., {"n": 1})]
    catch_up(stream, broker, "--rejects=bad")
    with nodes_down(stream):
        log.append({"n": 2}, ..., *rest, ...)
    assert "tombstones at the offsets 4 to" in str(stream.stop_before(log.end))
    stream.reach(4)
    stream.command("skip", "--partition=0", "--offset=4")
    wait_until(lambda: stream.numbers() == list(range(3 + len(rest))))


@pytest.mark.parametrize(
    "settings, has_transactions",
    [
        (compacted(10**8), True),
        (compacted(10**8), False),
        (None, True),
        ({"cleanup.policy": "delete"}, True),
        ({"cleanup.policy": "delete"}, False),
    ],
)
def test_gaps_are_harmless_unless_tombstones_can_have_gone(
    stream, broker, settings, has_transactions
):
    """A hole in a topic that is not compacted shows that it was, with settings that nobody saw."""
    broker.settings, broker.partitions = settings, [log := Partition()]
    if has_transactions:
        commit(log, 0)
    else:
        log.append({"n": 0})
    catch_up(stream, broker)
    with nodes_down(stream):
        log.append(*([] if has_transactions else [...]), {"n": 1}, ..., {"n": 2})
    stop = stream.stop_before(5)
    first = 3 if has_transactions else 1
    assert stop is None if settings == compacted(10**8) else f"offsets {first} to {first}" in stop
    stream.command("remove")
    stream.add(broker, "--from=0:1")
    assert "tombstones" in str(stream.stop_before(5))
    stream.reach(first)
    stream.command("skip", "--partition=0", f"--offset={first}")
    stream.reach(5)


@pytest.mark.parametrize(
    "later", [compacted(10**8), {"cleanup.policy": "delete"}], ids=["raised", "not compacted"]
)
def test_a_gap_is_judged_by_the_lowest_retention_that_the_topic_has_had(stream, broker, later):
    broker.settings, broker.partitions = compacted(1), [log := log_of({"n": 0})]
    catch_up(stream, broker)
    with nodes_down(stream):
        log.append(..., {"n": 1})
        broker.settings = later
    assert "tombstones at the offsets 1 to 1" in str(stream.stop_before(3))


def test_a_gap_stops_a_partition_whose_settings_nobody_saw_for_long(stream, broker, long_outage):
    broker.settings, broker.partitions = compacted(10**8), [log := log_of({"n": 0})]
    catch_up(stream, broker)
    with long_outage:
        commit(log, 1)
        log.append(..., {"n": 2})
    assert "may have been lower" in str(stream.stop_before(5))
    stream.reach(2)


@pytest.mark.parametrize("settings", [compacted(1), None], ids=["told", "untold"])
def test_no_gap_is_too_new_to_have_held_a_tombstone(stream, broker, settings):
    broker.settings, broker.partitions = settings, [log := log_of({"n": 0})]
    catch_up(stream, broker)
    log.append(..., {"n": 1})
    assert "tombstones at the offsets 1 to 1" in str(stream.stop_before(3))


@pytest.mark.parametrize("hours", [-1, 0, 1000])
def test_a_producers_clock_dates_no_backlog(stream, broker, hours):
    broker.settings, (log,) = compacted(10**8), broker.partitions
    log.append({"n": 0}, ..., {"n": 1}, at=int((time.time() + 3600 * hours) * 1000))
    stream.table.write(records(0))
    stream.add(broker, "--from=0:1")
    assert "nothing tells how far" in str(stream.stop_before(3))


def test_a_stream_that_is_added_again_jumps_over_no_expired_offsets(stream, broker):
    broker.partitions = [log := log_of(*records(0))]
    catch_up(stream, broker)
    stream.command("remove")
    log.append(*records(1, 2))
    log.start = 2
    assert "ended at offset 1 of partition 0" in stream.add(broker, check=False)
    catch_up(stream, broker, "--from=0:2")
    assert stream.numbers() == [0, 2]


@pytest.mark.parametrize("start", ["earliest", "0:1"])
def test_a_partition_that_was_gained_between_two_streams_is_not_jumped_into(stream, broker, start):
    broker.partitions = [log_of(*records(0))]
    catch_up(stream, broker)
    stream.command("remove")
    broker.partitions.append(log_of(*records(1, 2), start=1))
    assert "partition 1" in stream.add(broker, "--from", start, check=False)
    catch_up(stream, broker, "--from=0:1,1:1")


def test_a_restored_table_is_not_read_into_from_past_its_offsets(stream, broker, tmp_path):
    broker.partitions = [log := log_of(*records(0))]
    catch_up(stream, broker)
    for _ in "with its stream", "with none":
        stream.cluster.command("backup", tmp_path)
        stream.cluster.connect().drop_table("t")
        stream.cluster.command("restore", tmp_path)
    log.append(*records(1, 2))
    log.start = 2
    assert "ended at offset 1 of partition 0" in stream.add(broker, check=False)


def test_nor_is_a_table_that_was_restored_from_a_tag(stream, broker, tmp_path):
    broker.partitions = [log := log_of(*records(0))]
    catch_up(stream, broker)
    stream.cluster.command("tag", "q4")
    stream.cluster.command("backup", tmp_path, "--tag=q4")
    stream.cluster.connect().drop_table("t")
    stream.cluster.command("restore", tmp_path)
    log.append(*records(1, 2))
    log.start = 2
    assert "accept that with --from 0:2" in stream.add(broker, check=False)
    catch_up(stream, broker, "--from=0:2")


def test_no_gap_stops_a_topic_that_keeps_its_tombstones_for_ever(stream, broker):
    broker.settings, broker.partitions = compacted(-1), [log := log_of({"n": 0})]
    catch_up(stream, broker)
    log.append(..., {"n": 2})
    assert stream.stop_before(3) is None


def test_a_table_with_records_passes_new_gaps_once_it_has_caught_up(stream, broker):
    broker.settings, broker.partitions = compacted(10**8), [log := log_of({"n": 0})]
    stream.table.write(records(7))
    catch_up(stream, broker)
    log.append(..., {"n": 1})
    assert stream.stop_before(3) is None


def test_a_gap_stops_a_partition_that_was_empty(stream, broker):
    broker.settings, broker.partitions = compacted(1), [log := Partition(), other := Partition()]
    stream.table.write([{"n": 7}])
    catch_up(stream, broker)
    other.append({"n": 0})
    stream.reach(0, 1)  # So what the reader saw before is in the log too.
    with nodes_down(stream):
        log.append(..., {"n": 1})
    wait_until(lambda: stream.listed("stopped")[0] or stream.listed("offset")[0])
    assert "tombstones at the offsets 0 to" in str(stream.listed("stopped")[0])


def test_a_gap_is_judged_without_kafkas_controller(stream, broker):
    def refuse(request, client, listener):
        pass

    broker.add_broker()
    broker.controller, broker.listeners[1].RequestHandlerClass = 2, refuse
    commit(log := broker.partitions[0], 0)
    catch_up(stream, broker)
    with nodes_down(stream):
        commit(log, 1)
    assert stream.stop_before(4) is None


def test_one_skip_accepts_all_the_gaps_so_far(stream, broker):
    broker.settings, broker.partitions = compacted(1), [log := log_of({"n": 0})]
    catch_up(stream, broker)
    with nodes_down(stream):
        log.append({"n": 1}, ..., {"n": 2}, ..., {"n": 3}, ...)
    stream.stop_of(0)
    stream.reach(2)
    stream.command("skip", "--partition=0", "--offset=2")
    wait_until(lambda: stream.listed("offset")[0] > 3)
    assert stream.stop_before(log.end) is None


@pytest.mark.parametrize("settings", [compacted(1), None], ids=["told", "untold"])
def test_the_gaps_of_transactions_stop_no_partition(stream, broker, settings):
    broker.settings, (log,) = settings, broker.partitions
    log.append({"n": 0})
    catch_up(stream, broker)
    with nodes_down(stream):
        for n in range(1, 300):
            log.append({"n": -1}, {"n": -2}, producer=2)
            commit(log, n)
            log.end_transaction(2, commits=False)
    assert stream.stop_before(log.end) is None and stream.numbers() == list(range(300))


def test_the_gaps_of_many_partitions_are_read_again_together(stream, broker, monkeypatch):
    def fetch(handler, version, body):
        if body[16] == 0:  # It asks for aborted records too.
            widths.append(len(body[27 + len(TOPIC) :]) // 16)
        return answer(handler, version, body)

    answer, widths = ScriptedHandler.fetch, []
    monkeypatch.setattr(ScriptedHandler, "fetch", fetch)
    broker.settings, broker.partitions = None, [log_of({"n": 0}) for _ in range(40)]
    catch_up(stream, broker)
    overtaken = (3, 16, 39)
    with nodes_down(stream):
        for number, log in enumerate(broker.partitions):
            commit(log, 1, 2, 3)
            log.append(... if number in overtaken else {"n": 4}, {"n": 5})
    stream.reach(*[6 if number in overtaken else 9 for number in range(40)])
    assert all("tombstones" in stream.stop_of(number) for number in overtaken)
    assert max(widths) > 1


@pytest.mark.parametrize("start", [0, 2])
def test_a_first_reading_passes_old_gaps_wherever_its_log_starts(stream, broker, start):
    broker.settings = compacted(1)
    broker.partitions = [log_of(..., ..., {"n": 0}, ..., {"n": 1}, start=start)]
    stream.add(broker)
    assert stream.stop_before(5) is None and stream.numbers() == [0, 1]


@pytest.mark.parametrize("is_gained", [False, True], ids=["unread", "gained"])
@pytest.mark.parametrize("settings", [compacted(1), None], ids=["told", "untold"])
def test_a_gap_stops_a_partition_that_no_reader_has_seen(stream, broker, settings, is_gained):
    def refuse_fetches(request):
        if request == "fetch":
            raise OSError

    broker.settings, broker.before = settings, refuse_fetches
    stream.add(broker)
    with nodes_down(stream):
        broker.before = lambda request: None
        broker.partitions += [Partition()] * is_gained
        broker.partitions[-1].append(..., {"n": 1})
    wait_until(lambda: "tombstones" in str(stream.listed("stopped")) or stream.numbers())
    assert stream.numbers() == []


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "new"])
@pytest.mark.parametrize("start", ["0:0", "earliest"])
def test_a_partitions_start_is_a_first_reading_only_into_a_new_table(
    stream, broker, is_restored, start
):
    broker.settings, broker.partitions = compacted(10**8), [log_of(..., {"n": 1})]
    if is_restored:
        stream.table.write([{"n": 7}])
    stream.add(broker, "--from", start)
    assert ("tombstones" in str(stream.stop_before(2))) == is_restored


def test_a_stopped_partition_lets_another_pass_a_long_aborted_transaction(stream, broker):
    broker.partitions = [log := Partition(), log_of(b"bad")]
    stream.add(broker)
    stream.stop_of(1)
    with nodes_down(stream):
        log.append({"n": 9, "note": "x" * 2000}, producer=1)
        log.repeat_last(650)  # At 20 ms each, they outlast the wait before a stop is tried again.
        log.end_transaction(1, commits=False)
        log.append({"n": 1})
        log.fetch = lambda offset, room: Partition.fetch(log, offset, room if passed(offset) else 1)
        offsets = set()

        def passed(offset):
            offsets.add(offset)
            return log.end - 1 in offsets

    wait_until(lambda: stream.numbers() == [1])


def test_a_gap_that_arises_in_a_first_reading_stops_an_untold_topic(stream, broker):
    broker.settings, broker.partitions = None, [log_of({"n": 0}, b"bad", {"n": 1})]
    stream.add(broker)
    stream.reach(1)
    with nodes_down(stream):
        broker.partitions = [log_of({"n": 0}, ..., {"n": 1})]
    assert stream.stop_before(3)


def test_a_gap_among_transactions_stops_a_topic_whose_settings_are_untold(stream, broker):
    broker.settings, (log,) = None, broker.partitions
    log.append({"n": 0}, producer=1)
    log.end_transaction(1, commits=True)
    catch_up(stream, broker)
    with nodes_down(stream):
        log.append(..., {"n": 1})
    assert stream.stop_before(4)


@pytest.mark.parametrize("numbers", [(2, 3, 4), (2, 3)], ids=["with more", "empty"])
@pytest.mark.parametrize("ids", [(OLD_ID, NEW_ID), (None, None)], ids=["ids", "no ids"])
def test_a_new_topic_that_has_expired_as_far_as_the_old_one_is_noticed(
    stream, broker, ids, numbers
):
    broker.topic_id = ids[0]
    broker.partitions = [log_of(*records(0, 1), start=2), other := Partition()]
    catch_up(stream, broker)
    other.append(*records(7))  # It commits after what the reader has seen so far.
    stream.reach(2, 1)
    with nodes_down(stream):
        broker.topic_id, broker.partitions[0] = ids[1], log_of(*records(*numbers), start=2)
    wait_until(lambda: stream.listed("stopped")[0] or stream.listed("lag")[0] == 0)
    assert "made anew" in str(stream.listed("stopped")[0]) and stream.numbers() == [7]


def test_a_new_topic_with_the_same_last_record_is_noticed_by_its_id(stream, broker):
    broker.topic_id, broker.partitions = OLD_ID, [log_of(*records(0, 1))]
    catch_up(stream, broker)
    with nodes_down(stream):
        broker.topic_id, broker.partitions = NEW_ID, [log_of(*records(5, 1, 2))]
    assert "another id" in str(stream.stop_before(3)) and stream.numbers() == [0, 1]
    stream.command("skip", "--partition=0", "--offset=2")
    stream.reach(3)
    with nodes_down(stream):
        broker.topic_id = OLD_ID
    assert "another id" in stream.stop_of(0)


def test_the_id_is_checked_after_the_streams_first_broker_has_left(stream, broker):
    broker.topic_id, broker.partitions = OLD_ID, [log_of(*records(0, 1))]
    broker.add_broker()
    first = broker.listeners.pop()  # The cluster does not name it.
    connections = []
    first.verify_request = lambda request, _: not connections.append(request)
    catch_up(
        stream,
        SimpleNamespace(address="%s:%d" % first.server_address, partitions=broker.partitions),
    )
    first.shutdown()
    first.server_close()
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    broker.topic_id = NEW_ID
    assert "another id" in stream.stop_of(0)


def test_a_stream_that_has_an_id_waits_for_one(stream, broker):
    def is_said_to_lack_one():
        return "only by its records" in stream.cluster.command("stream", "list").stdout

    broker.topic_id, broker.partitions = OLD_ID, [log := log_of(*records(0))]
    catch_up(stream, broker)
    for end in 2, 3:
        with nodes_down(stream):
            broker.topic_id = None
            log.append(*records(end))
        assert "no broker tells the topic's id" in str(stream.stop_before(end))
        assert not is_said_to_lack_one()
        if end == 2:
            broker.topic_id = OLD_ID
        else:
            stream.command("skip", "--partition=0", "--offset=2")
        stream.reach(end)
    assert is_said_to_lack_one()


@pytest.mark.known_issue("loss-2220")
def test_a_retention_that_was_lowered_between_two_looks_hides_no_delete(stream, broker):
    broker.settings, broker.partitions = compacted(10**8), [log := log_of(*records(0))]
    catch_up(stream, broker)
    with nodes_down(stream):
        log.append(..., *records(1))  # The tombstone of 0 was there.
    assert stream.stop_before(3) or stream.numbers() == [1]


@pytest.mark.known_issue("loss-2221")
def test_a_new_topic_with_the_same_last_record_is_noticed_without_ids(stream, broker):
    broker.partitions = [log_of(*records(0, 1))]
    catch_up(stream, broker)
    with nodes_down(stream):
        broker.partitions = [log_of(*records(5, 1, 2))]
    assert stream.stop_before(3) or 5 in stream.numbers()


# It is a second ahead for each byte of the file LEAD.
CLOCK_AHEAD = """
#include <dlfcn.h>
#include <sys/stat.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, now);
  struct stat lead;
  if (clock == CLOCK_REALTIME && stat(LEAD, &lead) == 0) now->tv_sec += lead.st_size;
  return result;
}
"""


@pytest.fixture
def pass_time(tmp_path, monkeypatch):
    """Moves the calendar of the nodes that start after its first call."""
    lead = tmp_path / "lead"
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run([*build, f'-DLEAD="{lead}"'], input=CLOCK_AHEAD, text=True, check=True)

    def advance(seconds):
        with lead.open("ab") as file:
            file.write(bytes(seconds))
        monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))

    return advance


@pytest.fixture
def long_outage(stream, pass_time):
    @contextlib.contextmanager
    def outage():
        with nodes_down(stream):
            yield
            pass_time(600)

    return outage()


@pytest.mark.parametrize("numbers", [(2, 3, 4), (2, 3)], ids=["with more", "empty"])
def test_an_emptied_partition_stops_after_a_long_outage(stream, broker, long_outage, numbers):
    """Its brokers are upgraded meanwhile, and give an id from then on."""
    broker.partitions = [log_of(*records(0, 1), start=2)]
    catch_up(stream, broker)
    with long_outage:
        broker.topic_id = NEW_ID
        broker.partitions = [log := log_of(*records(*numbers), start=2)]
    wait_until(lambda: stream.listed("stopped")[0] or stream.listed("lag") == [0])
    assert "made anew" in str(stream.listed("stopped")) and stream.numbers() == []
    stream.command("skip", "--partition=0", "--offset=2")
    with nodes_down(stream):
        log.append(*records(5))
    wait_until(lambda: stream.numbers() == [*numbers[2:], 5])


def test_a_long_outage_stops_no_partition_that_can_hide_nothing(stream, broker, long_outage):
    broker.partitions = [Partition(), log_of(*records(0, 1), start=1), log_of(*records(2))]
    catch_up(stream, broker, "--rejects=bad")
    with long_outage:
        for log in broker.partitions:
            log.append(*records(3, 4))
        broker.partitions[2].start = 2
    stream.reach(2, 4, 3)


def test_a_long_outage_stops_no_idle_partition(stream, broker, long_outage):
    broker.topic_id = OLD_ID
    broker.partitions = [log := log_of(*records(0, 1), start=2)]
    catch_up(stream, broker)
    with long_outage:
        pass
    wait_until(lambda: "made anew" in str(stream.listed("stopped")) or stream.listed("lag") == [0])
    assert "made anew" not in str(stream.listed("stopped"))
    log.append(*records(2))
    wait_until(lambda: stream.numbers() == [2])


def test_a_wait_at_a_bad_first_record_is_no_outage(stream, broker, pass_time):
    bad = log_of(*records(0, 1), {"n": 2, "unknown": 1}, start=2)
    broker.topic_id, broker.partitions = OLD_ID, [bad, other := Partition()]
    stream.add(broker)
    for _ in range(3):
        with nodes_down(stream):
            pass_time(60)
        assert "is bad" in stream.stop_of(0)
        other.append(*records(7))  # It commits after what the reader has seen so far.
        stream.reach(2, other.end)
    stream.command("change", "--ignore=unknown")
    wait_until(lambda: stream.numbers() == [2, 7])


def test_a_long_check_of_old_rejects_is_no_outage(stream, broker, pass_time):
    def fetch(offset, room):
        for delay in delays:
            pass_time(delay)
            time.sleep(3)  # Abseil goes by the processor's cycles for up to 2 s.
        return Partition.fetch(log, offset, room)

    with nodes_down(stream):
        pass_time(0)
    broker.partitions = [log_of(*records(0, 1), b"bad", start=2)]
    catch_up(stream, broker, "--rejects=bad")
    stream.command("remove")
    with contextlib.closing(ScriptedBroker()) as slow:
        slow.partitions = [log := log_of(*records(0, 1), b"bad", *records(3), start=2)]
        log.fetch, delays = fetch, iter([600])
        stream.add(slow, "--rejects=bad")
        wait_until(lambda: stream.numbers() or "made anew" in str(stream.listed("stopped")))
        assert stream.numbers() == [3]


def test_a_dead_broker_holds_up_no_other_partition(stream, broker):
    """Records commit between the question about its partition, and the verdict of silence."""

    class Mute(ScriptedHandler):
        def fetch(self, version, body):
            if int.from_bytes(body[4:8]) < 100:  # Only the second connection waits so little.
                asked.set()
            revived.wait()
            return super().fetch(version, body)

    def goes_on_meanwhile():
        with nodes_down(stream):
            asked.clear()
            stops = count_stops()
        assert asked.wait(60)
        log.append({"n": log.end})
        stream.reach(log.end, 0)
        return count_stops() == stops

    def count_stops():
        return (stream.cluster.folder / "node1.log").read_text().count("has stopped; see")

    asked, revived = threading.Event(), threading.Event()
    broker.add_broker()
    broker.listeners[1].RequestHandlerClass = lambda request, client, _: Mute(
        request, client, broker
    )
    broker.partitions, broker.leaders = [log := Partition(), Partition()], {1: 2}
    try:
        stream.add(broker)
        assert any(goes_on_meanwhile() for _ in range(4))
        assert "cannot read the topic" in stream.stop_of(1)
    finally:
        revived.set()


def test_a_broker_that_dies_holds_up_no_other_partition(stream, broker):
    """Likewise, if it has answered before. The fetch that it misses may only read ahead."""

    class Dying(ScriptedHandler):
        def fetch(self, version, body):
            if dead.is_set():
                if int.from_bytes(body[4:8]) < 100:
                    asked.set()
                revived.wait()
            return super().fetch(version, body)

    dead, asked, revived = threading.Event(), threading.Event(), threading.Event()
    broker.add_broker()
    broker.listeners[1].RequestHandlerClass = lambda request, client, _: Dying(
        request, client, broker
    )
    broker.partitions, broker.leaders = [log := Partition(), log_of({"n": -1})], {1: 2}
    try:
        stream.add(broker)
        stream.reach(0, 1)
        time.sleep(1)  # Between two questions.
        dead.set()
        wait_until(asked.is_set, 60, "a question about its partition")
        log.append({"n": 0})
        stream.reach(1, 1)
        assert "has stopped; see" not in (stream.cluster.folder / "node1.log").read_text()
    finally:
        revived.set()


def test_a_change_holds_for_every_record_that_comes_after_it(stream, broker):
    (log,) = broker.partitions
    catch_up(stream, broker)
    for n in range(8):
        stream.command("change", "--ignore", "other" if n % 2 else "note")
        log.append({"n": n, "note": "kept"})
        stream.reach(n + 1)
    assert [record.note for record in stream.table.scan()] == [None, "kept"] * 4


def test_changes_that_are_made_at_once_undo_none_of_each_other(stream, broker):
    catch_up(stream, broker)
    both_have_begun, waits = threading.Barrier(2), iter(range(2))
    broker.before = (
        lambda asked: asked == "offsets" and next(waits, 2) < 2 and both_have_begun.wait(60)
    )
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda word: stream.command("change", word), ["--ignore=x", "--rejects=bad"]))
    (listed,) = json.loads(stream.cluster.command("stream", "list", "--json").stdout)
    assert (listed["ignore"], listed["rejects"]) == (["x"], "bad")


def test_a_broker_that_is_out_of_date_stops_a_partition_only_for_so_long(stream, broker):
    whole = broker.partitions = [log_of(*records(0, 1))]
    catch_up(stream, broker)
    broker.partitions = [log_of(*records(0))]
    stream.stop_of(0)
    assert stream.listed("lag") == [None]
    whole[0].append(*records(2))
    broker.partitions = whole
    stream.reach(3)
    assert stream.numbers() == [0, 1, 2]


def test_a_partition_out_of_reach_counts_as_stopped_whoever_reads_it(broker, start_cluster):
    stream = new_stream(cluster := start_cluster(3))
    broker.partitions = [log_of(*records(0)), log_of(*records(1))]
    catch_up(stream, broker)
    broker.leaderless = {1}
    assert "no broker answers" in stream.stop_of(1)
    broker.partitions[0].append(*records(2))
    first_readers = {}  # By the leader that has counted the stop. A new one starts the watch anew.

    def another_has_tried():
        reader = stream.listed("node")[1]
        assert stream.listed("lag")[1] is None
        for node in range(3):
            metrics = cluster.metrics(node)
            if not metrics["log_leader"]:
                first_readers.pop(node, None)
            elif node in first_readers:
                assert metrics["stream_partitions_stopped"] >= 1
            elif reader and metrics["stream_partitions_stopped"]:
                first_readers[node] = reader
        return any(first != reader for first in first_readers.values())

    wait_until(another_has_tried)
    stream.reach(2, 1)


def test_a_stop_names_the_brokers_only_to_administrators(stream, broker):
    def refuse(request):
        raise OSError

    catch_up(stream, broker)
    token = (users := stream.cluster.connect().users).add("ann")
    users.grant("ann", "read", "t")
    broker.before = refuse
    wait_until(lambda: broker.address in stream.stop_of(0))
    shown = stream.cluster.command("stream", "list", "--token", token).stdout
    assert "cannot read the topic" in shown and broker.address not in shown


def test_a_batch_may_take_longer_to_arrive_than_a_broker_may_be_silent(stream, broker):
    def trickle(write, reply):
        for at in range(0, len(reply), 1000):
            time.sleep(0.1 if at else 0)
            write(reply[at : at + 1000])

    stream.add(broker)
    broker.send = trickle
    broker.partitions[0].append({"n": 0, "note": "x" * 65_000})
    assert stream.stop_before(1) is None and stream.numbers() == [0]


@pytest.mark.parametrize("action", ["add", "change"])
def test_rejects_of_a_new_topic_replace_none_of_the_old(stream, broker, action):
    broker.partitions = [log_of({"n": 0}, b"old")]
    catch_up(stream, broker, "--rejects=bad")
    assert "already has a stream" in stream.add(broker, "--rejects=bad", check=False)
    stream.command("remove")
    broker.partitions = [log_of({"n": 1}, b"new", b"newer")]
    if action == "add":
        assert "would replace" in stream.add(broker, "--rejects=bad", check=False)
    else:
        stream.add(broker)
        assert "would replace" in stream.command("change", "--rejects=bad", check=False)
        stream.command("remove")
    catch_up(stream, broker, "--rejects=bad", "--from=0:2")
    assert [r["value"] for r in stream.cluster.connect().table("bad").scan()] == [b"old", b"newer"]


@pytest.mark.parametrize("last", [b"worse", b"other"])
def test_a_stream_takes_a_table_with_its_own_rejects_past_its_offsets(stream, broker, last):
    """As after a restore, if the snapshot came between a batch's rejects and its offsets."""
    long = b"x" * (3 << 19)
    broker.partitions = [log_of({"n": 0}, b"bad", {"n": 1}, long, b"worse")]
    catch_up(stream, broker, "--rejects=bad")
    stream.command("remove")
    broker.partitions = [log_of({"n": 0}, b"bad", {"n": 1}, long, last, {"n": 2})]
    if last == b"other":
        assert "would replace" in stream.add(broker, "--rejects=bad", "--from=0:1", check=False)
    else:
        catch_up(stream, broker, "--rejects=bad", "--from=0:1")
        assert stream.numbers() == [0, 1, 2]
    rejects = stream.cluster.connect().table("bad").scan()
    assert [reject["value"] for reject in rejects] == [b"bad", long[: 1 << 20], b"worse"]


@pytest.mark.parametrize(
    "now, is_taken",
    [
        ((..., {"n": 1}, b"worse"), True),
        ((..., {"n": 1}, ...), True),
        ((..., ..., b"other"), False),
        ((..., {"n": 1}), False),
    ],
    ids=["gap", "gap at the end", "another after a gap", "ends before"],
)
def test_a_reject_that_was_compacted_away_is_in_no_stream_s_way(stream, broker, now, is_taken):
    broker.partitions = [log_of({"n": 0}, b"bad", {"n": 1}, b"worse")]
    catch_up(stream, broker, "--rejects=bad")
    stream.command("remove")
    broker.partitions = [log_of({"n": 0}, *now)]
    if is_taken:
        stream.add(broker, "--rejects=bad")
    else:
        assert "would replace" in stream.add(broker, "--rejects=bad", check=False)
    assert [r["value"] for r in stream.cluster.connect().table("bad").scan()] == [b"bad", b"worse"]


@pytest.mark.parametrize("last", [b"worse", b"other"])
def test_old_rejects_are_checked_without_reading_all_between_them(stream, broker, last):
    def topic(between, last):
        log = log_of(b"bad")
        log.append(between)
        log.repeat_last(998)
        log.append(last)
        return log

    broker.partitions = [topic({"n": 0}, b"worse")]
    catch_up(stream, broker, "--rejects=bad")
    stream.command("remove")
    log = topic({"n": 0, "note": "x" * 50_000}, last)
    fetch = log.fetch
    log.fetch = lambda offset, room: fetch(offset, 0 if 200 < offset < 1000 else room)
    broker.partitions = [log]
    if last == b"other":
        assert "would replace" in stream.add(broker, "--rejects=bad", check=False)
    else:
        stream.add(broker, "--rejects=bad")
        assert len(stream.listed("lag")) == 1


def test_old_rejects_may_take_longer_to_check_than_a_request_may_last(stream, broker):
    def fetch_slowly(offset, room):
        time.sleep(1)
        return Partition.fetch(log, offset, 1)

    broker.partitions = [log := log_of(b"bad")]
    log.repeat_last(59)
    catch_up(stream, broker, "--rejects=bad")
    stream.command("remove")
    log.fetch = fetch_slowly
    try:
        stream.add(broker, "--rejects=bad")
    finally:
        del log.fetch
    assert len(stream.listed("lag")) == 1


def test_a_check_of_old_rejects_ends_with_the_timeout_that_its_client_names(stream, broker):
    broker.partitions = [log := log_of(b"bad")]
    log.repeat_last(2999)
    catch_up(stream, broker, "--rejects=bad")
    stream.command("remove")
    log.fetch = lambda offset, room: Partition.fetch(log, offset, 1)
    body = {"topic": TOPIC, "brokers": broker.address, "rejects": "bad"}
    with contextlib.closing(http.client.HTTPConnection(stream.cluster.nodes[0]["address"])) as link:
        headers = {"Authorization": f"Bearer {stream.cluster.token}"}
        link.request("POST", "/v1/tables/t/stream/add?timeout=5", json.dumps(body), headers)
        assert link.getresponse().status == 503
    assert stream.listed("lag") == []


def test_a_backup_has_the_offsets_of_its_very_snapshot(broker, start_cluster):
    cluster, (log,) = start_cluster(3), broker.partitions
    streams = [new_stream(cluster, name) for name in "abcdef"]
    log.append({"n": 0})
    for stream in streams:
        catch_up(stream, broker)

    def begin_backups(node):
        api, points = Api(cluster, node % 3), set()
        for _ in range(100):
            if node == 0:
                log.append({"n": log.end})
            backup = api.post("/v1/backup")
            for table in backup["tables"]:
                ((_, offset),) = table["streams"][TOPIC]
                points.add((backup["snapshot"], table["name"], offset))
        return points

    with ThreadPoolExecutor(9) as pool:
        points = set().union(*pool.map(begin_backups, range(9)))
    api = Api(cluster)
    for snapshot, name, offset in points:
        assert len(api.post(f"/v1/tables/{name}/scan?snapshot={snapshot}", {})["rows"]) == offset


def test_a_restore_gives_no_offset_in_a_log_that_was_replaced(stream, broker, tmp_path):
    broker.partitions = [log_of(*records(0)), log_of(*records(1))]
    catch_up(stream, broker)
    broker.partitions[1] = log_of(*records(2, 3))
    stream.stop_of(1)
    stream.cluster.command("backup", tmp_path)
    (db := stream.cluster.connect()).drop_table("t")
    printed = stream.cluster.command("restore", tmp_path).stdout
    assert f"partition 1 of {TOPIC} had stopped at offset 1," in printed
    stream.table = db.table("t")
    catch_up(stream, broker, "--from", printed.split()[-1])
    assert stream.numbers() == [0, 1, 2, 3]


def test_catching_up_on_a_compressed_topic_stays_within_the_nodes_memory(broker, start_cluster):
    stream = new_stream(cluster := start_cluster(1, workers=1, node_memory_bytes="256M"))
    (log,) = broker.partitions
    log.append(*[{"n": 0, "note": "x" * 300}] * 1000, zipped=True)
    log.repeat_last(1000)
    broker.partitions *= 8
    with staying_within_budget(cluster, 256):
        stream.add(broker)
        wait_until(lambda: sum(stream.listed("offset")) >= 50_000)


def test_streams_are_refused_before_they_fill_the_nodes_memory(broker, start_cluster):
    cluster = start_cluster(1, workers=1, node_memory_bytes="256M")
    for _ in range(29):
        broker.add_broker()
    with staying_within_budget(cluster, 256):
        streams = [new_stream(cluster, f"t{n}") for n in range(12)]
        refusals = [stream.add(broker, check=False) for stream in streams]
        assert not any(refusals[:4]) and "node_memory_bytes" in refusals[-1]
        broker.partitions[0].append(*records(0))
        for stream in streams[: refusals.count("")]:
            stream.reach(1)


def test_every_stream_that_was_accepted_reads(broker, start_cluster):
    cluster = start_cluster(1, workers=1, node_memory_bytes="256M")
    broker.add_broker()
    broker.add_broker()
    for n in range(26):
        (stream := new_stream(cluster, f"t{n}")).add(broker)
    with nodes_down(stream):
        broker.partitions[0].append(*records(0))
    for n in range(26):
        Stream(cluster, cluster.connect().table(f"t{n}")).reach(1)


def test_streams_go_on_though_no_more_would_be_accepted(broker, start_cluster):
    """As after an upgrade from a release that accepted any number."""
    cluster = start_cluster(1, workers=1, node_memory_bytes="512M")
    for _ in range(29):
        broker.add_broker()
    for n in range(8):
        new_stream(cluster, f"t{n}").add(broker)
    cluster.kill_all()
    cluster.settings["node_memory_bytes"] = "256M"
    cluster.up()
    assert "node_memory_bytes" in new_stream(cluster, "more").add(broker, check=False)
    for number in range(3):
        broker.partitions[0].append(*records(number))
        for n in range(8):
            Stream(cluster, cluster.connect().table(f"t{n}")).reach(number + 1)

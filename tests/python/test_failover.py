"""The client's retries, against stand-in nodes that fail on cue."""

import http.server
import json
import pickle
import signal
import threading
import time
import urllib.parse

import chunkwise
import pytest
from chunkwise.transport import Transport, _Failure

TABLE = {"name": "t", "columns": {"id": "int"}, "key": ["id"], "id": "01"}
HANG_UP = "hang up"


def error(status, code):
    return status, {}, json.dumps({"error": {"code": code, "message": f"it is {code}"}}).encode()


def ack(epoch):
    body = json.dumps({"snapshot": epoch, "records": 1}).encode()
    return 200, {"Chunkwise-Seen": f"{epoch}.1"}, body


@pytest.fixture
def scripted():
    """A table on two nodes that give these replies in turn, and then the last one for ever."""
    replies, requests = [], []

    class Node(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            """The newest snapshot, which a client asks for before its first write."""
            if self.path.startswith("/v1/jobs/"):
                return self.do_POST()
            body = b'{"snapshot": 2}'
            self.send_response_only(200 if self.path.startswith("/v1/snapshot?") else 404)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            query = dict(urllib.parse.parse_qsl(self.path.partition("?")[2]))
            query["columns"] = self.headers["Chunkwise-Columns"]
            query["waited"] = self.headers["Chunkwise-Waited"]
            requests.append({**query, "node": self.server, "seen": self.headers["Chunkwise-Seen"]})
            reply = replies.pop(0) if len(replies) > 1 else replies[0]
            if isinstance(reply, bytes):
                self.wfile.write(reply)
            elif reply != HANG_UP:
                self.send_response_only(reply[0])
                for name, value in reply[1].items():
                    self.send_header(name, value)
                self.end_headers()
                for part in reply[2:]:  # A number is a pause.
                    self.wfile.write(part) if isinstance(part, bytes) else time.sleep(part)

    nodes = [http.server.HTTPServer(("127.0.0.1", 0), Node) for _ in range(2)]
    for node in nodes:
        threading.Thread(target=node.serve_forever, args=[0.01]).start()
    transport = Transport(lambda: [f"127.0.0.1:{node.server_port}" for node in nodes], "x", None)

    def script(*given):
        replies[:] = given
        return chunkwise.Database(transport)._open(TABLE), requests

    yield script
    for node in nodes:
        node.shutdown()
        node.server_close()


def test_a_write_is_repeated_elsewhere_under_the_same_id(scripted):
    table, requests = scripted(ack(4), HANG_UP, error(503, "Unavailable"), ack(9))
    assert [table.write({"id": 1}).snapshot for _ in range(2)] == [4, 9]
    assert len({request["writer"] for request in requests}) == 1
    assert [request["sequence"] for request in requests] == ["1", "2", "2", "2"]
    assert [request.get("first_tried_after") for request in requests] == ["2", "4", "4", "4"]
    assert requests[1]["node"] is not requests[2]["node"]


def test_a_write_that_every_node_turned_away_is_unavailable(scripted):
    table, _ = scripted(error(503, "Unavailable"))
    with pytest.raises(chunkwise.Unavailable, match="it is Unavailable"):
        table.write({"id": 1}, timeout=0.2)


@pytest.mark.parametrize("later", [error(503, "Unavailable"), error(400, "InvalidInput")])
def test_after_silence_a_write_is_never_called_refused(scripted, later):
    table, requests = scripted(HANG_UP, later)
    with pytest.raises(chunkwise.OutcomeUnknown):
        table.write({"id": 1}, timeout=0.2)
    scripted(ack(1))
    table.write({"id": 1})
    assert requests[-1]["writer"] != requests[0]["writer"]


def test_the_callers_own_timeout_is_not_a_nodes(scripted):
    def give_up(*_):
        raise TimeoutError("timed out")

    def interrupt_the_wait():
        while not requests:
            time.sleep(0.01)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    table, requests = scripted((200, {}, 1.0), ack(1))
    before = signal.signal(signal.SIGUSR1, give_up)
    interrupter = threading.Thread(target=interrupt_the_wait)
    try:
        with pytest.raises(TimeoutError):
            interrupter.start()
            table.write({"id": 1})
    finally:
        interrupter.join()
        signal.signal(signal.SIGUSR1, before)
    assert len(requests) == 1


def test_the_newest_epoch_seen_goes_with_every_request(scripted):
    table, requests = scripted(ack(10), ack(9), ack(11))
    for _ in range(3):
        table.write({"id": 1})
    assert [request["seen"] for request in requests] == [None, "10.1", "10.1"]


def test_a_job_whose_node_dies_is_resubmitted_at_its_snapshot(scripted):
    started = {"Chunkwise-Snapshot": "7"}
    answer = b'  {"receipt": {"snapshot": 7}}\n' + pickle.dumps(42)
    table, requests = scripted((200, started, b"  "), (200, started, answer))
    assert table.run(len) == 42
    assert [request.get("snapshot") for request in requests] == [None, "7"]


STARTED = {"Chunkwise-Snapshot": "7", "Chunkwise-Job": "1"}
ANSWER = b'{"receipt": {}}\n' + pickle.dumps(42)


def test_a_second_attempt_says_how_much_of_the_timeout_is_gone(scripted):
    table, requests = scripted((200, STARTED, b" ", 0.2), (200, STARTED, ANSWER))
    assert table.submit(len, timeout=10).result() == 42
    assert requests[0]["waited"] is None
    waited, left = float(requests[1]["waited"]), float(requests[1]["timeout"])
    assert waited > 0.2
    assert waited + left == pytest.approx(10, abs=0.002)


def parts(pickled, size=7):
    """An attempt's value as the node streams it, with a line of progress between the parts."""
    progress = {"progress": {"text": "", "fraction": 0}}
    lines = []
    for start in range(0, len(pickled), size):
        part = pickled[start : start + size]
        message = {**progress, "part": {"bytes": len(part), "first": start == 0}}
        lines += [json.dumps(message).encode(), b"\n", part, json.dumps(progress).encode(), b"\n"]
    return b"".join(lines)


STALE, FRESH = (pickle.dumps(list(range(n, n + 30))) for n in (0, 500))
STREAMED, WHOLE = b'{"receipt": {}, "streamed": true}\n', b'{"receipt": {}}\n'


@pytest.mark.parametrize(
    "bodies",
    [
        [parts(FRESH) + STREAMED],
        [parts(STALE) + parts(FRESH) + STREAMED],
        [parts(STALE[:20]) + parts(FRESH) + STREAMED],
        [parts(STALE) + WHOLE + FRESH],
        [parts(STALE[:20]) + WHOLE + FRESH],
        [parts(STALE), parts(FRESH) + STREAMED],
        [parts(STALE)[:-110], WHOLE + FRESH],
    ],
)
def test_only_the_parts_of_the_attempt_that_finished_count(scripted, bodies):
    table, _ = scripted(*((200, {"Chunkwise-Snapshot": "7"}, body) for body in bodies))
    assert table.run(len) == pickle.loads(FRESH)


def test_a_streamed_value_that_cannot_be_rebuilt_is_an_error(scripted):
    table, _ = scripted((200, {"Chunkwise-Snapshot": "7"}, parts(pickle.dumps(open)) + STREAMED))
    with pytest.raises(chunkwise.Refused):
        table.run(len)


def test_in_a_large_cluster_a_client_keeps_to_its_node_until_that_fails(scripted, monkeypatch):
    monkeypatch.setattr(chunkwise.transport, "FEW_NODES", 1)
    monkeypatch.setattr(http.server.BaseHTTPRequestHandler, "protocol_version", "HTTP/1.1")

    def kept_alive(reply):
        return reply[0], {**reply[1], "Content-Length": len(reply[2])}, reply[2]

    replies = ack(1), ack(2), error(503, "Unavailable"), ack(3)
    table, requests = scripted(*map(kept_alive, replies))
    for _ in range(4):
        table.write({"id": 1})
    table._transport.close()
    assert [one["node"] is requests[0]["node"] for one in requests] == [True] * 3 + [False] * 2


def test_a_cluster_that_lacks_a_request_is_called_older(scripted):
    lacking = {
        "error": {"code": "InvalidInput", "message": "the API has no POST /v1/tables/t/write"}
    }
    table, _ = scripted((404, {}, json.dumps(lacking).encode()))
    with pytest.raises(chunkwise.InvalidInput, match="older Chunkwise.*upgrade the cluster"):
        table.write({"id": 1})


def cuts_of(headers, body):
    whole = b"HTTP/1.1 200 OK\r\n%bContent-Length: %d\r\n\r\n%b" % (headers, len(body), body)
    return [whole[:size] for size in range(len(whole))]


def test_a_jobs_reply_that_is_cut_at_any_byte_leaves_no_part_of_its_snapshot(scripted):
    for cut in cuts_of(b"Chunkwise-Job: 31\r\nChunkwise-Snapshot: 502\r\n", ANSWER):
        table, requests = scripted(cut, (200, STARTED, ANSWER))
        assert table.run(len) == 42
        assert requests[-1].get("snapshot") == ("502" if b"\r\n\r\n" in cut else None)


def test_a_writes_reply_that_is_cut_at_any_byte_is_asked_for_again(scripted):
    for cut in cuts_of(b"Chunkwise-Seen: 9.1\r\n", ack(9)[2]):
        table, requests = scripted(cut, ack(9))
        assert table.write({"id": 1}).snapshot == 9
        assert requests[-1]["seen"] in (None, "9.1")


SAVE = 200, {}, b'{"timeout": 600, "saves": true}'


@pytest.mark.parametrize("code", ["OutcomeUnknown", "Unavailable", "Cancelled"])
def test_the_report_of_a_picked_up_save_is_final(scripted, code):
    table, requests = scripted(SAVE, (200, {}, error(200, code)[2] + b"\n"), error(403, "Denied"))
    with pytest.raises(getattr(chunkwise, code), match=f"^it is {code}"):
        chunkwise.Database(table._transport).job("1").result()
    assert len(requests) == 2


def test_a_picked_up_save_whose_report_cannot_be_had_is_in_doubt(scripted):
    table, _ = scripted(SAVE, error(403, "Denied"))
    with pytest.raises(chunkwise.OutcomeUnknown):
        chunkwise.Database(table._transport).job("1").result()


def test_a_job_is_resubmitted_with_the_columns_that_it_began_with(scripted):
    started = STARTED | {"Chunkwise-Columns": "3,1"}
    table, requests = scripted((200, started, b" "), (200, started, ANSWER))
    assert table.run(len) == 42
    assert [request["columns"] for request in requests] == [None, "3,1"]


def test_a_job_that_was_lost_from_sight_is_still_cancelled(scripted):
    table, requests = scripted(SAVE, error(403, "Denied"), (200, {}, b"{}"))
    job = chunkwise.Database(table._transport).job("1")
    with pytest.raises(chunkwise.OutcomeUnknown):
        job.result()
    job.cancel()
    assert len(requests) == 3


def test_a_node_that_keeps_wasting_time_is_forgiven_ever_later():
    failure, pauses = _Failure(), []
    for _ in range(4):
        started = max(failure.end, 0) + 1
        # Two requests meet it at once.
        failure = failure.again(started, started + 2, True).again(started, started + 2, True)
        pauses.append(failure.suspicion)
    assert pauses == [5, 20, 80, 80]
    assert failure.again(failure.end, failure.end, was_slow=False).suspicion == 5
    assert failure.again(failure.end + 100, failure.end + 102, was_slow=True).suspicion == 5

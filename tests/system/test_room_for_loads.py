"""Staged parts stay within a small node's memory, and ordinary loads still get their room."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from ledgers import FIXED_RANGES, probe
from test_http import Api
from test_node_memory import staying_within_budget

pytestmark = pytest.mark.bursts

PAGE = [{"k": f"{number:03}".ljust(4000, "x")} for number in range(100)]
OVER_HALF = 21  # Pages. Anybody has room for so many, and nobody for twice as many.


class Loader:
    def __init__(self, cluster, user):
        token = cluster.connect().users.add(user) if user else cluster.token
        self.cluster, self.headers = cluster, {"authorization": f"Bearer {token}"}

    def send(self, target, body=None):
        response, text = Api(self.cluster).send("POST", f"/v1/tables{target}", body, **self.headers)
        return "ok" if response.status == 200 else text.decode()

    def create(self, table):
        assert self.send("", {"name": table, "columns": {"k": "str"}, "key": ["k"]}) == "ok"
        assert self.send(f"/{table}/presplit?ranges=100", [[row["k"]] for row in PAGE]) == "ok"
        return self

    def stage(self, table, load, pages, timeout=60):
        """The first refusal, if there is one."""
        targets = (f"/{table}/stage?load={load}&page={page}&timeout={timeout}" for page in pages)
        answers = (self.send(target, PAGE) for target in targets)
        return next((answer for answer in answers if answer != "ok"), None)

    def commit(self, table, load, pages=OVER_HALF):
        return self.send(f"/{table}/commit?load={load}&pages={pages}")


def small_node(start_cluster, **settings):
    return start_cluster(1, node_memory_bytes="256M", **FIXED_RANGES, **settings)


# A load is idle after a second or two.
HASTY = {"load_timeout": "2min", "snapshot_retention": "2s"}


@pytest.mark.parametrize("user, table", [("bob", "other"), (None, "own")])
def test_the_whole_rerun_of_a_killed_load_commits(start_cluster, user, table):
    loader = Loader(small_node(start_cluster, **HASTY), user).create("own").create("other")
    assert loader.stage("own", 1, range(OVER_HALF)) is None
    assert loader.send("/own/stage?load=3&page=0", PAGE[:1]) == "ok"
    assert loader.stage(table, 2, range(OVER_HALF)) is None
    assert loader.commit(table, 2) == "ok"
    assert "abandoned" in loader.commit("own", 1)
    assert loader.commit("own", 3, pages=1) == "ok"  # It was as idle, but not in the way.


def test_a_stranger_ends_nobodys_idle_load(start_cluster):
    cluster = small_node(start_cluster, **HASTY)
    ann, bob = Loader(cluster, "ann").create("anns"), Loader(cluster, "bob").create("bobs")
    assert ann.stage("anns", 1, range(OVER_HALF)) is None
    for load in 1, 2:
        assert "in one user's share" in bob.stage("bobs", load, range(OVER_HALF))
    assert probe(cluster, "cluster.idle_load_displaced") > 0
    assert ann.commit("anns", 1) == "ok"


def test_a_load_that_cannot_fit_ends_no_colleagues(start_cluster):
    cluster = small_node(start_cluster, **HASTY)
    root, ann = Loader(cluster, None).create("ours"), Loader(cluster, "ann")
    cluster.connect().users.grant("ann", "write", "ours")
    assert root.stage("ours", 1, range(3)) is None
    assert "in one user's share" in ann.stage("ours", 2, range(2 * OVER_HALF))
    assert root.commit("ours", 1, pages=3) == "ok"


@pytest.mark.parametrize(
    "records", [1, pytest.param(100, marks=pytest.mark.known_issue("hang-804", race=True))]
)
def test_a_small_idle_load_of_the_same_table_is_spared(start_cluster, records):
    loader = Loader(small_node(start_cluster, **HASTY), None).create("own").create("other")
    assert loader.send("/own/stage?load=3&page=0", PAGE[:records]) == "ok"
    assert loader.stage("other", 1, range(OVER_HALF)) is None
    assert loader.stage("own", 2, range(OVER_HALF)) is None
    assert loader.commit("own", 2) == "ok"
    assert loader.commit("own", 3, pages=1) == "ok"


def test_a_load_in_the_least_room_refuses_no_table(start_cluster):
    cluster = small_node(start_cluster)
    ann = Loader(cluster, "ann").create("own")
    columns = {"k": "int"} | {f"c{number}".ljust(128, "x"): "int?" for number in range(1000)}

    def create(name):
        return ann.send("?timeout=60", {"name": name, "columns": columns, "key": ["k"]})

    refusals = (create(f"t{number}") for number in itertools.count())
    assert "more columns" in next(each for each in refusals if each != "ok")
    cluster.connect().drop_table("t0")
    assert ann.stage("own", 1, range(8)) is None
    assert create("t0") == "ok"
    assert ann.commit("own", 1, pages=8) == "ok"


@pytest.mark.known_issue("hang-835", raises=AssertionError)
def test_a_large_killed_load_gives_way_to_new_tables(start_cluster):
    root = Loader(small_node(start_cluster, **HASTY), None).create("own")
    columns = {"k": "int"} | {f"c{number}".ljust(128, "x"): "int?" for number in range(1000)}
    root.stage("own", 1, range(2 * OVER_HALF))
    time.sleep(3)  # Now it is idle.
    for number in range(80):
        table = {"name": f"t{number}", "columns": columns, "key": ["k"]}
        assert root.send("?timeout=60", table) == "ok"


def test_a_waiting_page_gives_up_its_memory_for_a_large_request(start_cluster):
    cluster = small_node(start_cluster, load_timeout="60h", flush_interval="1h")
    bob = Loader(cluster, "bob").create("own")
    assert bob.stage("own", 1, range(OVER_HALF)) is None
    waiting = next(page for page in range(OVER_HALF) if bob.stage("own", 2, [page], timeout=6))
    # With its escapes, it needs all the memory for requests.
    large = [{"k": f"z{number}".ljust(2000, "\x02")} for number in range(750)]
    assert bob.send("", {"name": "plain", "columns": {"k": "str"}, "key": ["k"]}) == "ok"
    with ThreadPoolExecutor() as pool:
        pool.submit(bob.stage, "own", 2, range(waiting, OVER_HALF))
        answers = (bob.send("/plain/write?timeout=15", large) for _ in range(2))
        refusal = next((answer for answer in answers if answer != "ok"), None)
        assert bob.commit("own", 1) == "ok"
    assert refusal is None


def test_a_page_waits_for_a_live_load_and_holds_up_no_write(start_cluster):
    cluster = small_node(start_cluster, load_timeout="60h", flush_interval="1h")
    bob = Loader(cluster, "bob").create("own")
    assert bob.stage("own", 1, range(OVER_HALF)) is None
    refusals = ((page, bob.stage("own", 2, [page], timeout=6)) for page in range(OVER_HALF))
    waiting, refusal = next(each for each in refusals if each[1])
    assert "Unavailable" in refusal
    with ThreadPoolExecutor() as pool:
        second = pool.submit(bob.stage, "own", 2, range(waiting, OVER_HALF))
        assert bob.send("/own/write", PAGE[:1]) == "ok"
        assert bob.commit("own", 1) == "ok"
        assert second.result() is None
    assert bob.commit("own", 2) == "ok"


@pytest.mark.parametrize("user", ["bob", None])
def test_loads_in_a_row_wait_for_the_trim(start_cluster, user):
    cluster = small_node(start_cluster, flush_interval="1h")
    loader = Loader(cluster, user).create("own")
    assert loader.stage("own", 1, range(OVER_HALF)) is None
    staged = cluster.status()["epoch"]
    assert loader.commit("own", 1) == "ok"
    assert loader.stage("own", 2, range(OVER_HALF)) is None
    assert loader.commit("own", 2) == "ok"
    assert cluster.status()["trim_epoch"] > staged


def test_stray_parts_stop_no_plain_write_or_delete(start_cluster):
    bob = Loader(small_node(start_cluster), "bob").create("own")
    assert "recent loads into" in bob.stage("own", 1, itertools.repeat(0, 40))
    assert bob.send("/own/write", PAGE[:1]) == "ok"
    assert bob.send("/own/delete", [[PAGE[0]["k"]]]) == "ok"


@pytest.mark.bursts(checks_its_own_stalls=True)
@pytest.mark.known_issue("hang-676", race=True, raises=AssertionError)
def test_large_pages_beside_many_staged_parts_stay_within_the_budget(start_cluster):
    cluster = small_node(start_cluster)
    table = cluster.connect().create_table("t", {"k": "str"}, "k")
    rows = ({"k": os.urandom(500).hex()} for _ in itertools.count())
    table.presplit(list(itertools.islice(rows, 960)), 1 << 60)
    with staying_within_budget(cluster, 256):
        table.load(itertools.islice(rows, 200_000))


@pytest.mark.bursts(checks_its_own_stalls=True)
@pytest.mark.known_issue("hole-834", race=True, raises=AssertionError)
def test_many_pages_at_once_with_many_parts_stay_within_the_budget(start_cluster):
    cluster = small_node(start_cluster)
    bob, keys = Loader(cluster, "bob"), [[number] for number in range(1000)]
    assert bob.send("", {"name": "own", "columns": {"k": "int"}, "key": ["k"]}) == "ok"
    assert bob.send("/own/presplit?ranges=1000", keys) == "ok"
    with staying_within_budget(cluster, 256), ThreadPoolExecutor(100) as pool:
        for page in range(100):
            target = f"/own/stage?load=1&page={page}&timeout=5"
            pool.submit(bob.send, target, [{"k": key} for (key,) in keys])

"""What the operators' page says of users, faults and a job's time is true."""

import contextlib
import re

import pytest
import test_web_page
from ledgers import FIXED_RANGES, SHARED_ROUNDS, connect_through
from local_cluster import wait_until
from test_web_page import make_payments, submit

import chunkwise
from rig.kafka import TOPIC, MockBrokers

page = test_web_page.page

JOBS = """
def peeks(rows):
    records = iter(rows)
    n = next(records).usd
    for _ in range(8_000_000):
        n = (n * 31 + len(str(n))) % 1000003
    return n

def peeks_twice(rows):
    records = iter(rows)
    n = next(records).usd
    for _ in range(3_000_000):
        n = (n * 31 + len(str(n))) % 1000003
    return n + next(records).usd

def nests(rows):
    n = 0
    for outer in rows:
        print(outer.id)
        for inner in rows:
            n += inner.usd > n % 977
        if outer.id >= 40:
            return n

def many_rounds(rows):
    total = 0
    for turn in range(1200):
        least = (total + turn) % 977
        for r in rows:
            total += r.usd > least
    for r in rows:
        n = total + r.usd
        while n >= 0:
            n = (n * 31 + 7) % 1000003
        total += n
    return total
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, workers=2, node_memory_bytes="1G")


@pytest.fixture
def payments(cluster):
    return make_payments(cluster.connect())


@contextlib.contextmanager
def payments_of(user, cluster, node=0):
    token = cluster.connect().users.add(user, admin=True)
    with chunkwise.connect(cluster.nodes[node]["address"], token=token) as db:
        yield db.table("payments")


def sign_in(page, cluster):
    page.open(cluster.nodes[0]["address"], cluster.token)
    page.wait_for(".cell")


def time_out(job):
    with pytest.raises(chunkwise.Error, match="timeout of"):
        job.result()
    return job


def test_a_job_that_timed_out_counts_for_its_user(cluster, payments, page):
    with payments_of("heavy", cluster) as heavy, payments_of("light", cluster) as light:
        # One job is enough, unless the machine is so busy that it gets little of its three seconds.
        while cluster.job_seconds(0) < 2:
            time_out(submit(heavy, "cheap_then_costly", timeout=3))
        submit(light, "outliers", {"label": ""}).result()
    sign_in(page, cluster)
    shares = {row["user"]: int(row["share of it"].rstrip("%")) for row in page.rows("Users")}
    assert next(iter(shares)) == "heavy" and shares["heavy"] > 90, shares


def test_the_only_writer_is_not_the_busiest_nor_all_of_the_cluster(cluster, payments, page):
    with payments_of("reader", cluster) as reader:
        submit(reader, "outliers", {"label": ""}).result()
    token = cluster.connect().users.add("writer")
    cluster.connect().users.grant("writer", "write", "payments")
    with chunkwise.connect(cluster.folder, token=token) as db:
        db.table("payments").write([{"id": -1, "usd": 1}])
    with payments_of("tiny", cluster) as tiny:
        tiny.run(chunkwise.Source("def tiny(rows): return 1", "tiny"))
    sign_in(page, cluster)
    assert page.rows("Users")[-1]["user"] == "writer"
    page.click("#sign-out")
    page.open(cluster.nodes[0]["address"], token)
    (own,) = wait_until(lambda: page.rows("Users"))
    assert own["written"] == "1" and "share of it" not in own


def test_a_stopped_stream_is_shown(cluster, page):
    cluster.connect().create_table("t", {"n": "int"}, "n")
    with contextlib.closing(MockBrokers(1)) as brokers:
        brokers.send(0, {"n": 0}, b"{oops", {"n": 2})
        cluster.command("stream", "add", "t", f"--brokers={brokers.address}", f"--topic={TOPIC}")
        sign_in(page, cluster)
        page.wait_for_text("[data-key=Writes] p.bad", "stopped in partition 0: the record")
        cluster.command("stream", "remove", "t")


def test_maintenance_is_shown_and_a_job_lacks_a_dead_nodes_pieces(start_cluster, page):
    cluster = start_cluster(3, replace_after="5min", node_memory_bytes="1G")
    make_payments(cluster.connect())
    with connect_through(cluster, 0) as db:
        job = submit(db.table("payments"), "outliers", {"label": ""})
        job.result()
    cluster.command("maintenance", cluster.nodes[2]["address"], "--minutes=5")
    sign_in(page, cluster)
    page.wait_for(".cell i.maintenance")
    cluster.kill(2)
    page.show(job.id)
    page.wait_for("h1 .done")
    page.wait_for_text("main > p.bad", "Incomplete")


def test_every_users_running_jobs_are_counted(cluster, payments, page):
    with payments_of("one", cluster) as one, payments_of("many", cluster) as many:
        jobs = [submit(table, "cheap_then_costly", timeout=120) for table in [one] + 70 * [many]]
        sign_in(page, cluster)
        shown = {row["user"]: row["running"] for row in page.rows("Users")}
        [first] = cluster.connect().jobs(user="one")
        for job in reversed(jobs):
            job.cancel()
    assert (first["state"], shown["one"], shown["many"]) == ("running", "1", "70"), shown


def test_an_administrator_is_told_that_the_log_has_no_majority(start_cluster, page):
    cluster = start_cluster(3, replace_after="5min", node_memory_bytes="1G")
    page.open(cluster.nodes[0]["address"], cluster.connect().users.add("ann", admin=True))
    page.wait_for(".cell")
    cluster.kill(1, 2)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: page.texts(".serving") == ["not serving"], 12)
    state, trouble = page.texts(".serving"), page.texts("#trouble")
    cluster.kill(0)  # An orderly stop would wait for the page's requests.
    assert state == ["not serving"], trouble


def test_a_dead_nodes_figures_are_said_to_be_missing(start_cluster, page):
    cluster = start_cluster(3, replace_after="5min", node_memory_bytes="1G")
    make_payments(cluster.connect())
    with payments_of("ann", cluster, node=2) as own:
        own.write([{"id": -1, "usd": 1}])
    sign_in(page, cluster)
    assert "ann" in [row["user"] for row in page.rows("Users")]
    cluster.kill(2)
    wait_until(lambda: page.texts(".cell i.down, .cell i.silent"), 15, "the node's loss")
    [said] = page.texts("[data-key=Users]")
    assert re.search("missing|incomplete|not answer", said), page.rows("Users")


def test_work_after_a_look_at_one_record_is_the_drivers(cluster, payments, page):
    job = payments.submit(chunkwise.Source(JOBS, "peeks"))
    job.result()
    sign_in(page, cluster)
    page.show(job.id)
    shares = {row["where"]: row["share"] for row in wait_until(lambda: page.rows("Time"), 10)}
    assert int(shares["the driver, outside these loops"].rstrip("%")) > 80, shares


@pytest.mark.parametrize("function", ["peeks_twice", "nests"])
def test_no_time_is_counted_twice_or_for_a_loop_that_waits(cluster, payments, function):
    for _ in range(2):  # The first also waits for a driver, outside all loops.
        receipt = payments.submit(chunkwise.Source(JOBS, function)).receipt
    in_loops = sum(each["seconds"] for each in receipt["passes"])
    driver = receipt["serial"]["driver_nanoseconds"] / 1e9
    outside = receipt["seconds"]["total"] - in_loops
    assert outside > (driver / 2 if function == "peeks_twice" else 0), receipt


def test_the_latest_of_many_rounds_comes_first(start_cluster, stalled_shares_stay, page):
    cluster = start_cluster(4, workers=1, node_memory_bytes="1G", **FIXED_RANGES, **SHARED_ROUNDS)
    payments = cluster.connect().create_table("payments", {"id": "int", "usd": "int"}, "id")
    payments.presplit([{"id": i} for i in range(0, 100_000, 12_500)], 1 << 60)
    payments.load([{"id": i, "usd": i % 977} for i in range(100_000)])
    job = payments.submit(chunkwise.Source(JOBS, "many_rounds"))
    sign_in(page, cluster)
    page.show(job.id)
    wait_until(lambda: any(row["round"] == "1201" for row in page.rows("Rounds") or ()), 120)
    job.cancel()
    wait_until(lambda: "cancelled" in page.texts("h1")[-1], what="the job's end")
    assert page.rows("Rounds")[0]["round"] == "1201"


def test_a_costly_last_loop_is_not_given_a_cheap_ones_cost(cluster, payments, page):
    job = time_out(submit(payments, "cheap_then_costly", timeout=3))
    sign_in(page, cluster)
    page.show(job.id)
    # The loop never gets past a record, so any cost under a millisecond is false.
    said = " ".join([page.note_under("stuck"), *page.texts("p.bad")])
    costs = re.findall(r"([\d,]+) ns a record", said)
    assert all(int(cost.replace(",", "")) > 1e6 for cost in costs), said

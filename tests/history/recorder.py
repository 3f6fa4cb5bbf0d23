"""Runs the client processes for a while, and then the closing round on the healed cluster."""

import contextlib
import multiprocessing
import random
import threading
import time
import traceback
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from . import backfill, checker
from .curator import Curator
from .explorer import Explorer
from .keeper import Keeper
from .record import COLUMNS, KEY, TABLE, Failure, Log, read
from .steward import Steward
from .workload import Analyst, Client, Designer, Detective, Reader, Writer, random_row

SETTLED_PAGE = 50_000
FURTHER_SECONDS = 5
MOST_FURTHER_SECONDS = 240


@dataclass
class Options:
    seconds: float = 60.0
    seed: int = 1
    processes: int = 4
    records: int = 20000  # The table's size at high tide.
    settled_records: int = 0  # More, which are loaded first. Jobs on many shuffle and spill.
    tide_seconds: float = 60.0
    pause: float = 0.05  # A reader's mean pause. Writers take twice that, and analysts 4 times.
    save_share: float = 0.0  # Of jobs, whose result is saved as a table and read from there.
    detach_share: float = 0.1  # Of jobs over HTTP, which are picked up through any node.
    pick_up_after: float = 0.0
    hoard_share: float = 0.0  # Of jobs, which take all the memory that a node lets them.
    package_share: float = 0.0  # Of jobs, which use NumPy and so need `python_environments`.
    stewards: int = 0  # In each process; see steward.py.
    keepers: int = 0  # Of the processes, how many have one; see keeper.py.
    backfillers: int = 0  # In each process; see backfill.py.
    explorers: int = 0  # In each process; see explorer.py.
    curator: int = 0  # Which process has one, if any; see curator.py.
    users: int = 0  # Who take turns at jobs. With none, the administrator runs them all.
    timeout: float = 9.0
    recovery_seconds: float = 90.0
    # The cluster's snapshot_retention, or 0 if it is not known.
    retention_seconds: float = 0.0


def _repeat(role, pause, rng, log, stop):
    try:
        while not stop.wait(rng.expovariate(1 / pause)):
            role.step()
    except Exception:
        log.note("crash", message=traceback.format_exc())


def _run_client(cluster, folder, options, number, began, ready, stop):
    log = Log(folder, f"client{number}", number)
    client = Client(cluster, log, options, began)
    rngs = [random.Random(f"{options.seed} {number} {role}") for role in range(7)]
    roles = [
        (Writer(client, rngs[0], over_http=False), 2),
        (Writer(client, rngs[1], over_http=True), 2),
        (Reader(client, rngs[2]), 1),
        (Analyst(client, rngs[3]), 4),
        (Analyst(client, rngs[4]), 4),
        (Detective(client, rngs[5]), 1),
        (Designer(client, rngs[6]), options.seconds / options.pause),  # About once.
    ]
    for steward in range(options.stewards):
        rngs.append(random.Random(f"{options.seed} {number} steward {steward}"))
        roles.append((Steward(cluster.connect(), log, rngs[-1]), 1))
    if number <= options.keepers:
        rngs.append(random.Random(f"{options.seed} {number} keeper"))
        roles.append((Keeper(cluster, log), 1))
    for backfiller in range(options.backfillers):
        rngs.append(random.Random(f"{options.seed} {number} backfiller {backfiller}"))
        roles.append((backfill.Backfiller(cluster.connect(), log, rngs[-1], options.timeout), 1))
    for explorer in range(options.explorers):
        rngs.append(random.Random(f"{options.seed} {number} explorer {explorer}"))
        roles.append((Explorer(client, rngs[-1]), 0.25))
    if number == options.curator:
        rngs.append(random.Random(f"{options.seed} curator"))
        roles.append((Curator(cluster.connect(), log, rngs[-1], options.timeout), 0.25))
    ready.wait()
    threads = [
        threading.Thread(
            target=_repeat, args=(role, pauses * options.pause, rng, log, stop), daemon=True
        )
        for (role, pauses), rng in zip(roles, rngs)
    ]
    for thread in threads:
        thread.start()
    stop.wait()
    # A thread that outlasts this leaves an operation without an end, for the checker to find.
    deadline = time.monotonic() + 3 * options.timeout + 10
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    Detective(client, random.Random(number)).step()


def _note_layout(client, **fields):
    """Returns how many ranges lack a copy, or None if the node that was asked cannot say."""
    try:
        status = client.http.fetch(client.node(random), "/v1/status")
    except Failure:
        return None
    if status["ranges_short_of_copies"] is not None:
        client.log.note(
            "layout",
            ranges=sum(table["ranges"] for table in status["tables"] if table["name"] == TABLE),
            short=status["ranges_short_of_copies"],
            leader=status["log"]["leader"],
            down=[node["address"] for node in status["nodes"] if not node["up"]],
            **fields,
        )
    return status["ranges_short_of_copies"]


def _note_paths(client, node):
    """How often the node has taken each rare path, which shows what the faults reached."""
    with contextlib.suppress(Failure):
        client.log.note("paths", node=node, counts=client.http.fetch(node, "/v1/node")["probes"])


def _watch_layout(client, stop):
    while not stop.wait(1):
        _note_layout(client)
        _note_paths(client, client.node(random))


def _survivors(cluster, folder):
    """Whoever makes the faults lists machines that are gone for good in the file `destroyed`."""
    path = Path(folder) / "destroyed"
    gone = path.read_text().split() if path.exists() else []
    return replace(cluster, addresses=[one for one in cluster.addresses if one not in gone])


def _closing_round(client):
    """Every node must take a write and run a job again. Then the whole table is read, and every
    range must get all its copies back."""
    deadline = time.monotonic() + client.options.recovery_seconds
    client.log.note("healed", nodes=client.addresses)

    def insist(transport, **request):
        while time.monotonic() < deadline:
            if "error" not in client.perform(transport, closing=True, **request):
                return
            time.sleep(0.5)

    for node in client.addresses:
        insist(client.http, kind="job", job="count", parameters={}, at=None, node=node)
        while time.monotonic() < deadline and "error" in _write_through(client, node):
            time.sleep(0.5)
        _note_paths(client, node)
    insist(client.library, kind="job", job="hash_by_account", parameters={"factor": 31}, at=None)
    whole = {"from": None, "before": None}
    insist(client.http, kind="scan", at=None, node=client.addresses[0], **whole)
    while _note_layout(client, closing=True) != 0 and time.monotonic() < deadline:
        time.sleep(0.5)


def _write_through(client, node):
    batch = client.log.new_id()
    return client.perform(
        client.http,
        id=batch,
        kind="write",
        closing=True,
        rows=[[1, 0, batch, batch, 1.0, "ok", None]],
        witness=[1, 0, batch],
        nodes=[node],
        writer=random.randrange(1, 2**64),
        sequence=1,
    )


def _load_settled(client):
    """Their accounts lie above the busy ones."""
    rng = random.Random(client.options.seed)
    ids = range(client.options.settled_records)
    for first in ids[::SETTLED_PAGE]:
        batch = client.log.new_id()
        keys = [(10**4 + n // 40, rng.randrange(10**5), n) for n in ids[first:][:SETTLED_PAGE]]
        rows = [random_row(rng, key, batch) for key in keys]
        client.perform(client.library, id=batch, kind="load", rows=rows, witness=keys[0])


def _add_users(database, count):
    """Returns their tokens."""
    tokens = []
    for name in (f"analyst{number}" for number in range(count)):
        tokens.append(database.users.add(name))
        database.users.grant(name, "read", TABLE)
    return tuple(tokens)


def record(cluster, folder, options, disturb=None, is_enough=None):
    """Records into a new folder. `disturb(log, seconds)` must leave the cluster healed.

    After `options.seconds`, clients and faults go on until `is_enough(figures)` holds."""
    disturb = disturb or (lambda _, seconds: time.sleep(seconds))
    Path(folder).mkdir(parents=True)
    with cluster.connect() as database:
        database.create_table(TABLE, columns=COLUMNS, key=KEY)
        cluster = replace(cluster, user_tokens=_add_users(database, options.users))
        if options.backfillers:
            backfill.create(database)
    log = Log(folder, "main", 0)
    log.note("options", **asdict(options))
    began = time.monotonic()
    client = Client(cluster, log, options, began)
    _load_settled(client)
    context = multiprocessing.get_context("spawn")
    ready, stop = context.Barrier(options.processes + 1), context.Event()
    processes = [
        context.Process(
            target=_run_client,
            args=(cluster, folder, options, number, began, ready, stop),
            daemon=True,
        )
        for number in range(1, options.processes + 1)
    ]
    for process in processes:
        process.start()
    watcher = threading.Thread(target=_watch_layout, args=(client, stop))
    watcher.start()
    try:
        ready.wait(60)
        disturb(log, options.seconds)
        deadline = time.monotonic() + MOST_FURTHER_SECONDS
        while is_enough and time.monotonic() < deadline:
            if is_enough(checker.tally(read(folder, is_growing=True))):
                break
            disturb(log, FURTHER_SECONDS)
    finally:
        stop.set()
        for worker in (*processes, watcher):
            worker.join()
    for process in processes:
        if process.exitcode:
            log.note("crash", message=f"a client process ended with status {process.exitcode}")
    survivors = _survivors(cluster, folder)
    _closing_round(Client(survivors, log, options, began))
    if options.curator:
        Curator(survivors.connect(), log, None, options.timeout).close(options.recovery_seconds)
    log.close()

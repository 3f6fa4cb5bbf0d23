"""Upgrades a cluster of processes under load as docs/operations/upgrading.md says, rolls it back,
and checks every answer. It prints how long writes, gets and jobs took meanwhile, beside their usual
times."""

import argparse
import bisect
import contextlib
import heapq
import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import chunkwise
from chunkwise.command import find_program
from chunkwise.transport import Transport

ZONES = 3
BATCH = 10
RECORDS_PER_ACCOUNT = 50


class Payment(NamedTuple):
    account: int
    n: int
    payee: int
    amount: int


def payment(account: int, n: int, accounts: int) -> Payment:
    mixed = (account * 7919 + n * 104_729) * 2_654_435_761 >> 7
    return Payment(account, n, mixed % (4 * accounts), mixed % 10_007)


def totals(payments: Iterable[Payment]) -> tuple[int, int]:
    count, total = 0, 0
    for p in payments:
        count += 1
        total += p.amount * p.n
    return count, total


def best_paid(payments: Iterable[Payment]) -> list[tuple[int, int]]:
    paid: dict[int, int] = defaultdict(int)
    for p in payments:
        paid[p.payee] += p.amount
    return heapq.nlargest(3, ((total, payee) for payee, total in paid.items()))


def next_program() -> str:
    """tests/upgrade builds it."""
    return find_program() + "-next"


class Fleet:
    """Node i is in zone i % ZONES."""

    def __init__(self, folder: Path, ports: Sequence[int], settings: Mapping[str, object]) -> None:
        self.folder = folder
        self.addresses = [f"127.0.0.1:{port}" for port in ports]
        self._settings = settings
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._keys = folder / "keys"
        self.cores: list[list[int]] = []  # Of each zone, if they are kept apart.
        subprocess.run(
            [find_program(), "init", "--dir", self._keys], check=True, stdout=subprocess.DEVNULL
        )
        for name in ("ca.pem", "node.pem"):
            (self._keys / name).unlink()

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, *failure: object) -> None:
        self.stop(list(self._processes), signal.SIGKILL)

    def found(self, program: str) -> None:
        self.launch(0, program, "--found")
        self.start(range(1, len(self.addresses)), program)

    def launch(self, node: int, program: str, *more: str) -> subprocess.Popen[bytes]:
        settings = dict(self._settings, failure_domain=f"zone{node % ZONES}")
        line = [program, "node", f"--dir={self.folder}/{node}", f"--credentials={self._keys}"]
        if self.cores:
            line = ["taskset", "-c", ",".join(map(str, self.cores[node % ZONES])), *line]
        line += [f"--address={self.addresses[node]}", "--seed=" + ",".join(self.addresses[:ZONES])]
        line += [f"--set={name}={value}" for name, value in settings.items()]
        with open(self.folder / f"{node}.log", "a") as log:
            self._processes[node] = subprocess.Popen([*line, *more], stdout=log, stderr=log)
        return self._processes[node]

    def start(self, nodes: Iterable[int], program: str) -> None:
        for node in nodes:
            self.launch(node, program)
        deadline = time.monotonic() + 60
        for node, process in self._processes.items():
            while not self._is_healthy(node):
                assert process.poll() is None, f"node {node} has ended: {self.log(node)[-2000:]}"
                assert time.monotonic() < deadline, f"node {node} has not joined"
                time.sleep(0.05)

    def stop(self, nodes: Iterable[int], how: int = signal.SIGTERM) -> None:
        processes = [self._processes.pop(node) for node in nodes]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def log(self, node: int) -> str:
        return (self.folder / f"{node}.log").read_text()

    def command(self, *words: str) -> subprocess.CompletedProcess[str]:
        options = [f"--credentials={self._keys}"]
        options += [f"--address={self.addresses[node]}" for node in self._processes]
        return subprocess.run([find_program(), *words, *options], capture_output=True, text=True)

    def succeed(self, *words: str) -> str:
        done = self.command(*words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.succeed("status", "--json"))

    def connect(self, only: str | None = None) -> chunkwise.Database:
        token = (self._keys / "token").read_text().strip()
        if only:
            addresses = [only]
            return chunkwise.Database(Transport(lambda: addresses, token, None))
        return chunkwise.connect(self.addresses, token=token)

    def zone(self, zone: int) -> range:
        return range(zone, len(self.addresses), ZONES)

    def roll_zone(self, zone: int, program: str, pause: float = 0) -> None:
        self._roll(f"--domain=zone{zone}", self.zone(zone), program, pause)

    def roll_node(self, node: int, program: str, pause: float = 0) -> None:
        self._roll(self.addresses[node], [node], program, pause)

    def _roll(self, which: str, nodes: Sequence[int], program: str, pause: float) -> None:
        """The pauses stand for the time that an operator takes to get to the next step."""
        self.succeed("can-stop", which, "--wait=120")
        deadline = time.monotonic() + 60
        while not all(node["up"] for node in self.status()["nodes"]):
            assert time.monotonic() < deadline, "some node is still taken to be down"
        self.succeed("maintenance", which, "--minutes=30")
        time.sleep(pause / 4)
        self.stop(nodes)
        self.start(nodes, program)
        time.sleep(pause)
        self.succeed("maintenance", which, "--end")

    def _is_healthy(self, node: int) -> bool:
        with contextlib.suppress(OSError):
            urllib.request.urlopen(f"http://{self.addresses[node]}/health", timeout=5).close()
            return True
        return False


@dataclass(frozen=True)
class Call:
    kind: str
    began: float
    ended: float
    snapshot: int
    value: Any


class Load:
    """Clients that write, get and run jobs, each with a pause between its calls."""

    def __init__(self, fleet: Fleet, accounts: int, ranges: int) -> None:
        self._fleet, self._accounts = fleet, accounts
        self._numbers = itertools.count(RECORDS_PER_ACCOUNT)
        self._failures: list[BaseException] = []
        self.calls: list[Call] = []
        with contextlib.closing(fleet.connect()) as db:
            table = db.create_table("t", dict.fromkeys(Payment._fields, "int"), ("account", "n"))
            cuts = [{"account": i * accounts // ranges, "n": 0} for i in range(ranges)]
            table.presplit(cuts, total_bytes=1 << 60)
            table.load(each._asdict() for each in self._loaded())

    @contextlib.contextmanager
    def running(self, clients: Mapping[str, int], pause: float) -> Iterator[None]:
        stop = threading.Event()
        kinds = Counter(clients).elements()
        threads = [
            threading.Thread(target=self._repeat, args=(kind, random.Random(seed), pause, stop))
            for seed, kind in enumerate(kinds)
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        self._raise_failure()

    def wait_for_each_kind(self, kinds: Iterable[str]) -> None:
        """Until a call of each has begun and ended."""
        first, now = len(self.calls), time.monotonic()
        while set(kinds) - {call.kind for call in self.calls[first:] if call.began > now}:
            self._raise_failure()
            time.sleep(0.02)

    def check(self) -> None:
        """Each job saw just the writes of its snapshot, and those had all that came before it."""
        writes = sorted((c for c in self.calls if c.kind == "write"), key=lambda c: c.ended)
        ends = [write.ended for write in writes]
        newest = list(itertools.accumulate((write.snapshot for write in writes), max, initial=0))
        count, total = totals(self._loaded())
        paid: Counter[int] = Counter()
        for p in self._loaded():
            paid[p.payee] += p.amount
        best = set(heapq.nlargest(3, paid, key=lambda payee: (paid[payee], payee)))
        for call in sorted(self.calls, key=lambda c: (c.snapshot, c.kind != "write")):
            if call.kind == "write":
                count, total = count + BATCH, total + totals(call.value)[1]
                for p in call.value:
                    paid[p.payee] += p.amount
                    best.add(p.payee)
                best = set(heapq.nlargest(3, best, key=lambda payee: (paid[payee], payee)))
            elif call.kind != "get":
                top = sorted(((paid[payee], payee) for payee in best), reverse=True)
                assert call.value == ((count, total) if call.kind == "totals" else top), call
                assert call.snapshot >= newest[bisect.bisect_left(ends, call.began)], call
        expected = sorted([*self._loaded(), *(p for write in writes for p in write.value)])
        with contextlib.closing(self._fleet.connect()) as db:
            assert [Payment(*record.values()) for record in db.table("t").scan()] == expected

    def _loaded(self) -> Iterator[Payment]:
        keys = itertools.product(range(self._accounts), range(RECORDS_PER_ACCOUNT))
        return (payment(account, n, self._accounts) for account, n in keys)

    def _raise_failure(self) -> None:
        if self._failures:
            raise self._failures[0]

    def _repeat(self, kind: str, rng: random.Random, pause: float, stop: threading.Event) -> None:
        try:
            with contextlib.closing(self._fleet.connect()) as db:
                table = db.table("t")
                while not stop.wait(rng.uniform(0, 2 * pause)):
                    began = time.monotonic()
                    snapshot, value = self._call(table, kind, rng)
                    self.calls.append(Call(kind, began, time.monotonic(), snapshot, value))
        except BaseException as failure:
            self._failures.append(failure)

    def _call(self, table: chunkwise.Table, kind: str, rng: random.Random) -> tuple[int, Any]:
        def any_account(n: int) -> Payment:
            return payment(rng.randrange(self._accounts), n, self._accounts)

        if kind == "write":
            batch = [any_account(next(self._numbers)) for _ in range(BATCH)]
            return table.write([each._asdict() for each in batch]).snapshot, batch
        if kind == "get":
            wanted = any_account(rng.randrange(RECORDS_PER_ACCOUNT))
            found = table.get(wanted[:2])
            assert found is not None and Payment(*found.values()) == wanted
            return 0, None
        job = table.submit(totals if kind == "totals" else best_paid, timeout=120)
        value = job.result()
        assert job.receipt is not None
        return job.receipt["snapshot"], value


def report(phases: Mapping[str, list[tuple[float, float]]], calls: Sequence[Call]) -> None:
    print(f"{'':22}{'calls':>7}{'median':>8}{'p99':>8}{'worst':>8} ms  p99 / usual")
    for kind in sorted({call.kind for call in calls}):
        usual = None
        for phase, spans in phases.items():
            times = sorted(
                1000 * (call.ended - call.began)
                for call in calls
                if call.kind == kind and any(a <= call.began < b for a, b in spans)
            )
            median, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
            usual = usual or p99
            figures = f"{len(times):7}{median:8.1f}{p99:8.1f}{times[-1]:8.1f}{p99 / usual:10.2f}"
            print(f"{kind:10}{phase:12}{figures}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--next", default=next_program(), help="the program to upgrade to")
    parser.add_argument("--nodes", type=int, default=21)
    parser.add_argument("--accounts", type=int, default=40_000, help="each has 50 records")
    parser.add_argument("--by", choices=("zone", "node"), default="zone")
    parser.add_argument("--shuffled", action="store_true", help="take the nodes in any order")
    parser.add_argument("--shared-cores", action="store_true", help="zones slow each other down")
    parser.add_argument("--calm", type=float, default=12, help="seconds before and after")
    parser.add_argument("--between", type=float, default=3, help="seconds after each zone")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    options = parser.parse_args()
    settings = {"workers": 1, "node_memory_bytes": "512M", "range_bytes": "1T", "merge_after": "1h"}
    settings |= dict(each.split("=") for each in options.set)
    clients = {"write": 3, "get": 2, "totals": 2, "best_paid": 1}
    phases: dict[str, list[tuple[float, float]]] = defaultdict(list)

    def during(phase: str, act: Callable[[], None]) -> None:
        began = time.monotonic()
        act()
        phases[phase].append((began, time.monotonic()))

    def roll(program: str, zones: Iterable[int]) -> None:
        nodes = [node for zone in zones for node in fleet.zone(zone)]
        if options.shuffled:
            random.Random(1).shuffle(nodes)
        for node in nodes:
            if options.by == "node":
                fleet.roll_node(node, program, pause=0.6)
            elif node < ZONES:
                fleet.roll_zone(node, program, pause=2)
                time.sleep(options.between)

    ports = range(options.port, options.port + options.nodes)
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder), ports, settings) as fleet:
        if not options.shared_cores:
            cores = sorted(os.sched_getaffinity(0))
            *fleet.cores, own = (cores[part :: ZONES + 1] for part in range(ZONES + 1))
            os.sched_setaffinity(0, own)
        fleet.found(find_program())
        load = Load(fleet, options.accounts, ranges=4 * options.nodes)
        for address in fleet.addresses:
            with contextlib.closing(fleet.connect(only=address)) as db:
                db.table("t").run(best_paid)
        with load.running(clients, pause=0.04):
            time.sleep(options.calm / 4)
            during("usual", lambda: time.sleep(options.calm))
            during("upgrade", lambda: roll(options.next, range(ZONES)))
            during("roll-back", lambda: roll(find_program(), reversed(range(ZONES))))
            during("usual", lambda: time.sleep(options.calm))
        load.check()
    print("No call failed, and every answer is right.")
    report(phases, load.calls)


if __name__ == "__main__":
    main()

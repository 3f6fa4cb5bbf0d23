"""Runs beside one node. It notes the node's counters and the machine's between phases, and kills,
pauses or slows that node when the plan says so."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import chunkwise
from chunkwise.transport import Transport

from .logbook import Entry, Logbook
from .plan import Phase, Plan, sleep_until

LASTING_ROLES = ("leader", "relay")
ROLE_PATIENCE = 10.0  # How long a chosen node waits to be caught in a passing role.
WORKER_NICENESS = 6  # A busy loop at the workers' priority takes half of their time.
SLOW_RUN, SLOW_STOP = 0.005, 0.035  # A slow node runs for an eighth of the time.


def roles_of(counters: Entry) -> set[str]:
    """What the node is doing at this moment."""

    def count(method: str, side: str) -> int:
        return int(counters["methods"].get(method, {}).get(side, 0))

    heading = count("jobs.run_on_holder", "calling")
    for_itself = heading and not count("jobs.run_in_cell", "serving")
    has = {
        "leader": counters["leads_log"],
        "relay": counters["is_relay"],
        "intake": count("ingest.store_chunk", "calling"),
        "head": heading,
        "driver": count("jobs.run_in_cell", "calling") or for_itself,
    }
    return {role for role, holds in has.items() if holds}


def _times_of(process: Path) -> list[int]:
    """Its own ticks in user code and in the kernel, and those of its ended children."""
    return [int(word) for word in (process / "stat").read_text().rpartition(")")[2].split()[11:15]]


def _ticks_of_family(process: Path) -> int:
    ticks = 0
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        ticks += sum(_times_of(process))
        for children in process.glob("task/*/children"):
            ticks += sum(_ticks_of_family(process.parent / n) for n in children.read_text().split())
    return ticks


def _pause(pid: int, seconds: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


def _slow(pid: int, seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        _pause(pid, SLOW_STOP)
        time.sleep(SLOW_RUN)


@dataclass(frozen=True)
class Tender:
    node: Transport
    pid_file: Path
    restart: str  # A shell command that starts the node, and writes its pid file.
    folder: Path  # On the node's disk.
    domain: int
    part: int
    parts: int

    def run(self, plan: Plan, log: Logbook) -> None:
        for number, phase in enumerate(plan.follow()):
            self._note_costs(number, log)
            with self._slowed(phase):
                if phase.fault:
                    self._suffer(phase, number, log)
                sleep_until(phase.end)
        self._note_costs(len(plan.phases), log)

    def _counters(self) -> Entry | None:
        with contextlib.suppress(chunkwise.Error):
            return dict(self.node.get_json("/v1/node", timeout=2))
        return None

    def _note_costs(self, number: int, log: Logbook) -> None:
        if (counters := self._counters()) is None:
            return
        pid = int(self.pid_file.read_text())
        process = Path(f"/proc/{pid}")
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        own_ticks = sum(_times_of(process)[:2])
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        log.add(
            "costs",
            part=self.part,
            phase=number,
            time=time.time(),
            pid=pid,
            roles=sorted(roles_of(counters) & set(LASTING_ROLES)),
            cell=counters["cell"],
            connections=counters["peer_connections"],
            sent={
                method: [counts["messages_sent"], counts["bytes_sent"]]
                for method, counts in counters["methods"].items()
            },
            probes=counters["probes"],
            ticks={
                "all": sum(ticks),
                "idle": ticks[3] + ticks[4],
                "disk": ticks[4],  # A part of the idle time.
                "jobs": _ticks_of_family(process) - own_ticks,
                "node": own_ticks,
                "host": ticks[7],
            },
            memory=int(status["RssAnon"].split()[0]) << 10,
            disk=shutil.disk_usage(self.folder).used,
        )
        log.flush()

    @contextlib.contextmanager
    def _slowed(self, phase: Phase) -> Iterator[None]:
        if not phase.slow_every or self.part % phase.slow_every != phase.slow_every - 1:
            yield
            return
        spin = f"import os\nos.nice({WORKER_NICENESS})\nwhile True: pass"
        with subprocess.Popen([sys.executable, "-c", spin]) as loop:
            try:
                yield
            finally:
                loop.kill()

    def _suffer(self, phase: Phase, number: int, log: Logbook) -> None:
        action, role = phase.fault.split()
        sleep_until(phase.begin + phase.calm - 1)
        chosen = self._is_chosen(role, number)
        sleep_until(phase.begin + phase.calm)
        if not chosen:
            return
        roles = self._wait_for(role) if role in ("intake", "head", "driver") else self._roles()
        pid = int(self.pid_file.read_text())
        log.add("fault", fault=phase.fault, time=time.time(), part=self.part, roles=sorted(roles))
        {"kill": self._kill, "pause": _pause, "slow": _slow}[action](pid, phase.down)

    def _kill(self, pid: int, seconds: float) -> None:
        os.kill(pid, signal.SIGKILL)
        time.sleep(seconds)
        subprocess.run(self.restart, shell=True, check=True)

    def _is_chosen(self, role: str, number: int) -> bool:
        if role == "domain":
            return self.domain == 0
        if role not in LASTING_ROLES:
            return self.part == (self.parts // 2 + 3 * number) % self.parts
        counters = self._counters()
        if counters is None or role not in roles_of(counters):
            return False
        return role == "leader" or bool(
            counters["cell"] == 1 and counters["relays"][0] == counters["id"]
        )

    def _roles(self) -> set[str]:
        counters = self._counters()
        return roles_of(counters) if counters else set()

    def _wait_for(self, role: str) -> set[str]:
        deadline = time.monotonic() + ROLE_PATIENCE
        while role not in (roles := self._roles()) and time.monotonic() < deadline:
            time.sleep(0.005)
        return roles

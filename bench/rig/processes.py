"""A local cluster's processes, and what they have used."""

import json
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil


def nodes_of(folder: Path) -> Any:
    return json.loads((folder / "cluster.json").read_text())["nodes"]


def family_of(pid: int) -> Iterator[int]:
    """A process and then its descendants. psutil would read every process of the machine."""
    yield pid
    with suppress(OSError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            yield from family_of(int(child))


def cluster_processes(folder: Path) -> Iterator[psutil.Process]:
    """One may end before it is looked at, and then raises psutil.Error."""
    for node in nodes_of(folder):
        for pid in family_of(node["pid"]):
            with suppress(psutil.Error):
                yield psutil.Process(pid)


def own_cpu_seconds(pid: int) -> float:
    times = psutil.Process(pid).cpu_times()
    return float(times.user + times.system)


def processor_clock(pid: int) -> float:
    """A process's own seconds, without the ticks of `own_cpu_seconds`."""
    return time.clock_gettime(~pid << 3 | 2)


def cpu_seconds_with_ended_children(process: psutil.Process) -> float:
    with suppress(psutil.Error, OSError):
        times = process.cpu_times()
        return float(processor_clock(process.pid) + times.children_user + times.children_system)
    return 0.0


def cluster_cpu_seconds(folder: Path) -> float:
    return sum(map(cpu_seconds_with_ended_children, cluster_processes(folder)))


def kibibytes_of(pid: int, field: str) -> int:
    """A line of the kernel's status, such as RssAnon, which psutil does not give."""
    return int(Path(f"/proc/{pid}/status").read_text().split(field + ":")[1].split()[0])

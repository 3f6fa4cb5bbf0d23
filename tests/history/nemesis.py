"""A local cluster, and the faults that it is documented to survive.

It knows only the command line and cluster.json. One fault is in force at a time, and each ends
with every node running again.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .record import Failure
from .transports import Cluster, Http

PROGRAM = os.environ.get("CHUNKWISE_BIN") or Path(__file__).parents[2] / "build/bin/chunkwise"
RETENTION_SECONDS = 15
# Tiny ranges and short waits, so that the layout changes and nodes are replaced all the time.
SETTINGS = (
    "range_bytes=16K",
    "block_records=64",
    "direct_nodes=3",
    "merge_after=2s",
    "flush_interval=2s",
    "replace_after=3s",
    "rehome_after=2s",
    "log_snapshot_epochs=512",
    "scrub_interval=5s",
    f"snapshot_retention={RETENTION_SECONDS}s",
)
PROCESS_FAULTS = (
    "kill",
    "kill_leader",
    "kill_relay",
    "kill_two",
    "kill_all",
    "pause",
    "pause_leader",
    "pause_relay",
    "pause_two",
    "slow_relay",
    "reboot",
    "reboot_all",
)
DISK_FAULTS = ("old_disk", "old_disk_reboot", "empty_disk", "corrupt_disk")
FAULTS = PROCESS_FAULTS + DISK_FAULTS
# Only if asked for. A full disk needs the right to mount one.
FURTHER_FAULTS = ("drain", "full_disk")
# Also only if asked for: what an operator does on purpose.
PLANNED_FAULTS = ("stop", "maintenance")
# Only on a cluster of machines.py.
LINK_FAULTS = ("cut", "cut_leader", "cut_relay", "cut_two", "cut_one_way", "cut_between_two")
# One disk may be lost at a time. This is ample to copy a node's few megabytes, or to scrub them.
REPAIR_SECONDS = 12


def is_running(node):
    try:
        stat = Path(f"/proc/{node['pid']}/stat").read_text()
    except OSError:
        return False
    # A process whose first thread has ended holds its files until the other threads have too.
    fields = stat.rpartition(")")[2].split()
    return fields[0] != "Z" or int(fields[17]) > 1


class LocalCluster:
    def __init__(self, folder, nodes, settings=()):
        self.folder = Path(folder)
        self._size = nodes
        self._settings = [f"--set={one}" for one in (*SETTINGS, *settings)]

    def __enter__(self):
        self.command("up", f"--nodes={self._size}", *self._settings).check_returncode()
        return self

    def __exit__(self, *error):
        self.send(signal.SIGCONT, self.nodes())
        self.command("down")

    def command(self, *words):
        line = [PROGRAM, *words, "--dir", self.folder]
        return subprocess.run(line, stdout=subprocess.PIPE, text=True)

    def start(self):
        """Starts the nodes that are not running, and returns the exit status."""
        return self.command("up").returncode

    def nodes(self):
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def for_clients(self):
        return Cluster([node["address"] for node in self.nodes()], self.folder)

    def status(self):
        return json.loads(self.command("status", "--json").stdout or "{}")

    def has_role(self, node, role):
        try:
            return Http(self.for_clients()).fetch(node["address"], "/v1/node")[f"is_{role}"]
        except Failure:
            return False

    def send(self, number, nodes):
        for node in filter(is_running, nodes):
            os.kill(node["pid"], number)

    def kill(self, nodes):
        self.send(signal.SIGKILL, nodes)
        while any(map(is_running, nodes)):
            time.sleep(0.01)


class Nemesis:
    def __init__(self, cluster, seed, faults=FAULTS, longest=6.0):
        self._cluster = cluster
        self._rng = random.Random(seed)
        self._faults = faults
        self._longest = longest
        self._disks_sound_at = 0

    def __call__(self, log, seconds):
        self._log = log
        end = time.monotonic() + seconds
        deck = []
        while time.monotonic() < end:
            time.sleep(self._rng.uniform(0.2, 0.6) * self._longest)
            deck = deck or self._rng.sample(self._faults, len(self._faults))
            repaired = time.monotonic() > self._disks_sound_at and self._is_healthy()
            fault = next((one for one in deck if repaired or one not in DISK_FAULTS), None)
            if fault:
                deck.remove(fault)
                self._inflict(fault)

    def _is_healthy(self):
        status = self._cluster.status()
        return (
            status.get("serving")
            and not status["ranges_without_majority"]
            and all(member["standing"] == "sound" for member in status["log"]["members"])
        )

    def _victims(self, fault):
        nodes = self._cluster.nodes()
        if fault.endswith("_all"):
            return nodes
        if fault.endswith("_leader"):
            leader = self._cluster.status().get("log", {}).get("leader")
            nodes = [node for node in nodes if node["address"] == leader] or nodes
        if fault.endswith("_relay"):
            nodes = [node for node in nodes if self._cluster.has_role(node, "relay")] or nodes
        return self._rng.sample(nodes, 2 if fault.endswith("_two") else 1)

    def _inflict(self, fault):
        cluster = self._cluster
        for node in cluster.nodes():
            if not is_running(node):
                self._log.note("exit", node=node["address"])
        victims = self._victims(fault)
        folders, addresses = ([node[field] for node in victims] for field in ("dir", "address"))
        self._log.note("fault", fault=fault, nodes=folders, addresses=addresses)
        if fault.startswith("pause"):
            cluster.send(signal.SIGSTOP, victims)
        elif fault in LINK_FAULTS:
            self._cut(fault, victims)
        elif fault.startswith("slow"):
            self._slow_down(victims)
        elif fault.startswith("old_disk"):
            self._roll_back(victims[0])
        elif fault == "drain":
            self._drain(victims[0])
        elif fault in PLANNED_FAULTS:
            self._stop(victims[0], is_announced=fault == "maintenance")
        elif fault == "full_disk":
            self._fill_disk(victims[0])
        else:
            cluster.kill(victims)
        for node in victims:
            if "reboot" in fault:
                shutil.rmtree(node["marks"], ignore_errors=True)
            if fault == "empty_disk":
                shutil.rmtree(node["dir"])
            if fault == "corrupt_disk":
                self._corrupt(node)
        time.sleep(self._longest * self._rng.random() ** 2)
        cluster.send(signal.SIGCONT, victims)
        if fault in LINK_FAULTS:
            cluster.heal()
        self._log.note("restored", status=cluster.start())
        if fault in DISK_FAULTS:
            self._disks_sound_at = time.monotonic() + REPAIR_SECONDS

    def _cut(self, fault, victims):
        others = [node for node in self._cluster.nodes() if node not in victims]
        sides = [victims[:1], victims[1:]] if fault == "cut_between_two" else [victims, others]
        self._rng.shuffle(sides)
        self._cluster.cut(*sides)
        if fault != "cut_one_way":
            self._cluster.cut(*reversed(sides))
        time.sleep(self._longest / 6)

    def _slow_down(self, nodes):
        """They run often enough to answer pings, but too little to keep up."""
        end = time.monotonic() + self._longest
        while time.monotonic() < end:
            self._cluster.send(signal.SIGSTOP, nodes)
            time.sleep(0.15)
            self._cluster.send(signal.SIGCONT, nodes)
            time.sleep(0.002)

    def _drain(self, node):
        """If it has left the cluster by the end, it joins as a new node when it is restarted."""
        self._cluster.command("drain", node["address"])
        time.sleep(self._longest)
        self._cluster.command("drain", "--cancel", node["address"])
        self._cluster.kill([node])

    def _stop(self, node, is_announced):
        if is_announced:
            self._cluster.command("maintenance", node["address"], f"--minutes={self._longest / 60}")
        self._cluster.send(signal.SIGTERM, [node])
        while is_running(node):
            time.sleep(0.01)

    def _fill_disk(self, node):
        """Moves the node to a small file system for a while, and has another program fill that."""
        folder, aside = Path(node["dir"]), self._cluster.folder / "aside"
        self._cluster.kill([node])
        shutil.copytree(folder, aside)
        size = sum(path.stat().st_size + 4096 for path in aside.rglob("*")) + (32 << 20)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder], check=True)
        try:
            shutil.copytree(aside, folder, dirs_exist_ok=True)
            shutil.rmtree(aside)
            self._cluster.start()
            with contextlib.suppress(OSError):
                (folder / "foreign").write_bytes(bytes(size))
            time.sleep(self._longest)
            self._cluster.kill([one for one in self._cluster.nodes() if one["dir"] == node["dir"]])
            shutil.copytree(folder, aside, ignore=shutil.ignore_patterns("foreign"))
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)
        shutil.rmtree(folder)
        aside.rename(folder)

    def _roll_back(self, node):
        """Copies the folder of a node that is standing still, and later puts the copy back."""
        backup = self._cluster.folder / "backup"
        self._cluster.send(signal.SIGSTOP, [node])
        time.sleep(0.1)
        shutil.copytree(node["dir"], backup)
        self._cluster.send(signal.SIGCONT, [node])
        time.sleep(self._rng.uniform(0.2, 1) * self._longest)
        self._cluster.kill([node])
        shutil.rmtree(node["dir"])
        backup.rename(node["dir"])

    def _corrupt(self, node):
        """Flips bytes in, cuts short or removes some files, chosen by their kind's folder."""
        rng = self._rng
        for entry in sorted(Path(node["dir"]).iterdir()):
            files = sorted(entry.rglob("*")) if entry.is_dir() else [entry]
            files = [path for path in files if path.is_file() and path.stat().st_size]
            for path in rng.sample(files, rng.randint(0, min(len(files), 5))):
                content = bytearray(path.read_bytes())
                how = rng.choice(["flip", "flip", "flip", "cut", "remove"])
                at = rng.randrange(len(content))
                self._log.note("damage", path=str(path), how=how, offset=at, size=len(content))
                content[at] ^= 1 << rng.randrange(8)
                path.write_bytes(content[:at] if how == "cut" else content)
                if how == "remove":
                    path.unlink()

"""Machines of one node each, with the first three as seeds, and the commands of the runbooks."""

import json
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

from local_cluster import free_ports, wait_until

import chunkwise
from chunkwise.command import find_program

RUNBOOKS = Path(__file__).parents[2] / "docs/operations/recovery.md"
SETTINGS = dict(node_memory_bytes="500M", workers=1, replace_after="2s", flush_interval="1s")


def printed(heading: str, step: int) -> list[str]:
    """The commands in one step of a runbook."""
    section = RUNBOOKS.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    text = re.search(rf"^{step}\. .*\n(?:   .*\n)*", section, re.MULTILINE)
    assert text, f"{heading} has no step {step}"
    return re.findall(r"`chunkwise ([^`]*)`", text[0])


class OperatedCluster:
    def __init__(self, folder: Path, size: int) -> None:
        self.folder = folder
        port = free_ports(1)[0]
        self.addresses = [f"127.0.0.{2 + node}:{port}" for node in range(size)]
        self.seeds = self.addresses[:3]
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.marks: set[Path] = set()
        self.make_credentials()

    def make_credentials(self) -> None:
        self.keys = self.folder / "keys"
        shutil.rmtree(self.keys, ignore_errors=True)
        hosts = [f"--host={address.partition(':')[0]}" for address in self.addresses]
        subprocess.run([find_program(), "init", "--dir", self.keys, *hosts], check=True)

    def disk(self, node: int) -> Path:
        return self.folder / f"machine{node}"

    def data(self, node: int) -> Path:
        return self.disk(node) / "data"

    def start(self, *nodes: int, founder: int | None = None) -> None:
        for node in nodes:
            keys = self.disk(node) / "keys"
            if not keys.exists():
                shutil.copytree(self.keys, keys)
            line = [find_program(), "node", "--dir", self.data(node), "--credentials", keys]
            line += ["--address", self.addresses[node], f"--set=machine=m{node}"]
            line += [f"--seed={seed}" for seed in self.seeds] + ["--found"] * (node == founder)
            line += [f"--set={name}={value}" for name, value in SETTINGS.items()]
            with open(self.folder / f"log{node}", "a") as log:
                self.running[node] = subprocess.Popen(line, stdout=log, stderr=log)

    def power_off(self, *nodes: int) -> None:
        for node in nodes:
            self.running[node].kill()
        for node in nodes:
            self.running.pop(node).wait()
        for label in self.folder.glob("machine*/data/cluster-id"):
            self.marks.add(Path(f"/dev/shm/chunkwise-{os.geteuid()}", label.read_text().split()[0]))
        for marks in self.marks:
            for node in nodes:
                shutil.rmtree(marks / self.addresses[node], ignore_errors=True)

    def close(self) -> None:
        self.power_off(*self.running)
        for marks in self.marks:
            shutil.rmtree(marks, ignore_errors=True)
        for log in sorted(self.folder.glob("log*")):
            print(f"--- {log.name}", *log.read_text().splitlines()[-15:], sep="\n")

    def connect(self, *nodes: int) -> chunkwise.Database:
        addresses = [self.addresses[node] for node in nodes or self.running]
        token = (self.keys / "token").read_text()
        return chunkwise.connect(addresses, token=token, ca_file=self.keys / "ca.pem")

    def run(self, line: str, check: bool = True, **words: object) -> str:
        """Its output. An operator gives the seeds' addresses, and new ones only once those fail."""
        seeds = [node for node in self.running if self.addresses[node] in self.seeds]
        target = [f"--address={self.addresses[node]}" for node in seeds or self.running]
        filled = [str(words.get(word, word)) for word in shlex.split(line)]
        command = [find_program(), *filled, *target, "--credentials", str(self.keys)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0 or not check, f"{line}: {done.stdout}{done.stderr}"
        return done.stdout + done.stderr * (done.returncode != 0)

    def status(self) -> dict:
        text = self.run("status --json", check=False)
        return json.JSONDecoder().raw_decode(text)[0] if text.startswith("{") else {}

    def voters(self) -> set[int]:
        return set(map(self.addresses.index, self.status().get("log", {}).get("voters", [])))

    def settle(self) -> None:
        def is_whole() -> bool:
            status = self.status()
            up = {node["address"] for node in status.get("nodes", []) if node["up"]}
            return (
                up == {self.addresses[node] for node in self.running}
                and status["ranges_short_of_copies"] == 0
                and len(status["log"]["voters"]) == (5 if len(up) >= 5 else 3)
                and set(status["log"]["voters"]) <= up
            )

        try:
            wait_until(is_whole, 120, "a whole cluster")
        except AssertionError as error:
            raise AssertionError(self.run("status", check=False)) from error

    def drain(self, node: int) -> None:
        address = self.addresses[node]
        self.run(f"drain {address}")
        wait_until(lambda: address not in [each["address"] for each in self.status()["nodes"]], 120)

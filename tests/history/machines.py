"""A deployment with TLS whose machines are network namespaces, so that links can be cut.

The calling process moves to a new namespace too, with the bridge that joins them. So nothing of the
real network changes, and clients always reach every machine.
"""

import ctypes
import itertools
import os
import shutil
import signal
import subprocess
import time

from .nemesis import PROGRAM, LocalCluster, is_running

CLONE_NEWNET = 0x40000000
PORT = 3400
START_SECONDS = 60


def _ip(*commands, holder=None):
    enter = ["nsenter", "-n", "-t", str(holder.pid)] if holder else []
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Machines(LocalCluster):
    def __enter__(self):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "this user cannot make a network namespace")
        _ip(
            "link set lo up",
            "link add name hub up type bridge",
            "address add 192.0.2.254/24 dev hub",
        )
        self._nodes = [self._add_machine(number + 1) for number in range(self._size)]
        hosts = ",".join(node["host"] for node in self._nodes)
        super().command("init", "--host", hosts).check_returncode()
        self._start(self._nodes[0], "--found")
        self.start()
        deadline = time.monotonic() + START_SECONDS
        while not self._is_complete():
            if time.monotonic() > deadline:
                self.__exit__()
                raise TimeoutError(f"the machines in {self.folder} formed no cluster")
            time.sleep(0.2)
        return self

    def __exit__(self, *error):
        self.send(signal.SIGKILL, self._nodes)
        for node in self._nodes:
            node["process"].wait()
            node["holder"].communicate()
        shutil.rmtree(self._marks(), ignore_errors=True)

    def command(self, *words):
        addresses = ",".join(node["address"] for node in self._nodes)
        line = [PROGRAM, *words, "--address", addresses, "--credentials", self.folder]
        return subprocess.run(line, stdout=subprocess.PIPE, text=True)

    def start(self):
        for node in self._nodes:
            if "pid" not in node or not is_running(node):
                self._start(node)
        return 0

    def nodes(self):
        return [{**node, "marks": f"{self._marks()}/{node['address']}"} for node in self._nodes]

    def cut(self, senders, receivers):
        """Their packets go to a hardware address that nobody has, so nothing reports the loss."""
        for sender, receiver in itertools.product(senders, receivers):
            entry = f"{receiver['host']} lladdr 02:00:00:00:00:00 dev eth nud permanent"
            _ip(f"neighbour replace {entry}", holder=sender["holder"])

    def heal(self):
        for node in self._nodes:
            _ip("neighbour flush dev eth nud permanent", holder=node["holder"])

    def _add_machine(self, number):
        """Its namespace lasts as long as the holder, which ends with this process."""
        line = ["unshare", "-n", "sh", "-c", "echo; exec cat"]
        holder = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        host = f"192.0.2.{number}"
        _ip(f"link add name to{number} up master hub type veth peer name eth netns {holder.pid}")
        _ip("link set lo up", "link set eth up", f"address add {host}/24 dev eth", holder=holder)
        folder = str(self.folder / f"node{number}")
        return {"holder": holder, "host": host, "address": f"{host}:{PORT}", "dir": folder}

    def _start(self, node, *options):
        line = ["nsenter", "-n", "-t", str(node["holder"].pid), PROGRAM, "machine", "--nodes=1"]
        line += ["--dir", node["dir"], "--credentials", self.folder, "--address", node["address"]]
        line += [f"--seed={seed['address']}" for seed in self._nodes[:3]]
        line += ["--set=workers=2", "--set=node_memory_bytes=1G", *self._settings, *options]
        line += [f"--set=machine={node['host']}"]
        with open(f"{node['dir']}.log", "a") as log:
            node["process"] = subprocess.Popen(line, stdout=log, stderr=log)
        node["pid"] = node["process"].pid

    def _is_complete(self):
        status = self.status()
        return (
            status.get("serving")
            and len(status["nodes"]) >= self._size
            and len(status["log"]["voters"]) >= status["wanted_voters"]
        )

    def _marks(self):
        founded = min(self.folder.glob("founded-*")).name.split("-")[1]
        return f"/dev/shm/chunkwise-{os.geteuid()}/{founded}"

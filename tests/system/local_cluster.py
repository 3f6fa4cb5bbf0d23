"""A cluster of real processes that a test can kill, pause and restart."""

import atexit
import contextlib
import functools
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chunkwise
from chunkwise.command import find_program

LOG_LINES_SHOWN = 30
_port_claims = []


def wait_until(condition, seconds=60, what="the condition"):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"{what} did not hold within {seconds} s"
        time.sleep(0.05)
    return value


def is_free(port):
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


def _reserve(port):
    """Until this process ends, no other test gets the port, whether or not anything listens."""
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0chunkwise-test-port-{port}")
    except OSError:
        claim.close()
        return False
    _port_claims.append(claim)
    return is_free(port)


def free_ports(count):
    """Consecutive ones, below those of `chunkwise up` and of outgoing connections."""
    ports = []
    for port in range(2_000, 7_000):
        ports = [*ports, port] if _reserve(port) else []
        if len(ports) == count:
            return ports
    raise OSError(f"there are no {count} free ports in a row")


def remove_folder(folder):
    """On a disk that discards freed blocks at once, each file takes milliseconds of waiting."""
    with ThreadPoolExecutor(16) as pool:
        for parent, _, names in os.walk(folder):
            for name in names:
                pool.submit(os.unlink, os.path.join(parent, name))
    shutil.rmtree(folder)  # It reports any file that could not be removed.


def children(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for listed in lists for child in listed.read_text().split()]


def name_and_state(pid):
    """Such as ("cw-worker", "R"). A process that has gone has neither."""
    try:
        name, state = Path(f"/proc/{pid}/stat").read_text().split()[1:3]
    except OSError:
        return None, None
    return name.strip("()"), state


@functools.cache
def own_time_library():
    folder = tempfile.mkdtemp(prefix="chunkwise-own-time-")
    atexit.register(shutil.rmtree, folder)
    source, library = Path(__file__).with_name("own_time.cpp"), f"{folder}/own_time.so"
    options = ["-std=c++20", "-O2", "-fno-builtin", "-shared", "-fPIC"]
    subprocess.run(["clang++-19", *options, source, "-o", library], check=True)
    return library


def node_environment():
    preloaded = f"{own_time_library()} {os.environ.get('LD_PRELOAD', '')}"
    return {**os.environ, "LD_PRELOAD": preloaded}


class LocalCluster:
    """Nodes are numbered from 0, in the order of cluster.json."""

    def __init__(self, folder, size, settings):
        self.folder = Path(folder)
        self.size = size
        self.settings = settings
        self.stall_limit = 0.05  # Seconds.
        self._databases = []

    @contextlib.contextmanager
    def running(self):
        """Up for the length of a `with` block, and destroyed then."""
        try:
            self.up()
            yield self
        finally:
            self.destroy()

    def command(self, *arguments, check=True):
        """Runs `chunkwise ARGUMENTS --dir FOLDER`, and returns the CompletedProcess."""
        line = [find_program(), *map(str, arguments), "--dir", str(self.folder)]
        finished = subprocess.run(
            line, capture_output=True, text=True, timeout=300, env=node_environment()
        )
        assert not check or finished.returncode == 0, f"{line} failed: {finished.stderr}"
        return finished

    def up(self):
        """Starts every node that is not running."""
        settings = [f"--set={name}={value}" for name, value in self.settings.items()]
        self.command("up", "--nodes", self.size, *settings)

    def connect(self):
        self._databases.append(chunkwise.connect(self.folder))
        return self._databases[-1]

    def status(self):
        return json.loads(self.command("status", "--json").stdout)

    def metrics(self, node):
        """Those without labels, by their names less "chunkwise_"."""
        connection = http.client.HTTPConnection(self.nodes[node]["address"], timeout=60)
        with contextlib.closing(connection):
            connection.request("GET", "/metrics", None, {"Authorization": f"Bearer {self.token}"})
            text = connection.getresponse().read().decode()
        samples = re.findall(r"^chunkwise_(\w+) (\S+)$", text, re.MULTILINE)
        return {name: float(value) for name, value in samples}

    @property
    def nodes(self):
        """Each has "pid", "dir" and "address"."""
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    @property
    def token(self):
        return (self.folder / "token").read_text().strip()

    def is_running(self, node):
        """Checks the command line too, as a dead node's process id may have been reused."""
        try:
            line = Path(f"/proc/{self.nodes[node]['pid']}/cmdline").read_bytes()
        except OSError:
            return False
        return os.fsencode(self.folder) in line

    def kill(self, *nodes):
        for node in nodes:
            self._signal(node, signal.SIGKILL)
        wait_until(lambda: not any(map(self.is_running, nodes)), what="the nodes' end")

    def kill_all(self):
        self.kill(*range(self.size))

    def pause(self, node):
        self._signal(node, signal.SIGSTOP)

    def hang_up(self, node):
        self._signal(node, signal.SIGHUP)

    def resume(self, node):
        self._signal(node, signal.SIGCONT)

    def processes(self, node, name="cw-worker"):
        forked = [pid for zygote in children(self.nodes[node]["pid"]) for pid in children(zygote)]
        return [pid for pid in forked if name_and_state(pid)[0] == name]

    def job_seconds(self, node):
        """The processor time of all its drivers and workers so far, by the kernel's account."""

        def ticks(pid, fields):
            with contextlib.suppress(OSError):  # It has just ended, and will be its zygote's.
                stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                return sum(map(int, stat[fields]))
            return 0

        zygotes = children(self.nodes[node]["pid"])
        ended = sum(ticks(zygote, slice(13, 15)) for zygote in zygotes)
        living = sum(ticks(pid, slice(11, 13)) for zygote in zygotes for pid in children(zygote))
        return (ended + living) / os.sysconf("SC_CLK_TCK")

    def stall(self, *nodes):
        """Freezes the idle workers, so that each node's share of the next job waits for `release`.

        This is how a test makes a fault land in the middle of a job."""
        for node in nodes:
            assert self._signal_workers(node, signal.SIGSTOP), f"node {node} has run no piece yet"

    def release(self, *nodes):
        for node in nodes:
            self._signal_workers(node, signal.SIGCONT)

    def check_stalls(self):
        """No running node has held its event loop for long. The measure is the processor time of
        the loop's own thread, so waiting for a core on a busy machine does not count, and neither
        does the kernel's work for other processes (own_time.cpp)."""
        for node in filter(self.is_running, range(len(self.nodes))):
            self.resume(node)
            with contextlib.suppress(ConnectionError):  # It may be about to stop.
                stall = self.metrics(node)["longest_stall_seconds"]
                assert stall <= self.stall_limit, f"node {node} stalled for {stall:.3f} s"

    def destroy(self):
        """Prints the end of each log, which pytest shows if the test failed."""
        for database in self._databases:
            database.close()
        if (self.folder / "cluster.json").exists():
            for node in range(len(self.nodes)):
                self.resume(node)
            self.command("down")
        for log in sorted(self.folder.rglob("*.log")):
            lines = log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:]
            print(f"--- {log.relative_to(self.folder)}", *lines, sep="\n")
        remove_folder(self.folder)

    def _signal_workers(self, node, number):
        workers = self.processes(node)
        for worker in workers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker, number)
        return workers

    def _signal(self, node, number):
        if self.is_running(node):
            os.kill(self.nodes[node]["pid"], number)

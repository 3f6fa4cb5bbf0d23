"""A network namespace for each process that runs tests, so that no other can take its ports."""

import ctypes
import subprocess

CLONE_NEWNET = 0x40000000


def enter_own_network():
    """It has only loopback. Threads and processes that this thread starts later share it."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "this user cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def may_have_own_network():
    line = ["unshare", "-n", "ip", "link", "set", "lo", "up"]
    return subprocess.run(line, capture_output=True).returncode == 0

"""What a deployment installs: the systemd unit, and the certificates of `init`."""

import configparser
import subprocess
from pathlib import Path

from chunkwise.command import find_program

YEAR = 365 * 24 * 3600


def openssl(*arguments):
    return subprocess.run(["openssl", *map(str, arguments)], capture_output=True).returncode == 0


def test_the_unit_sets_nothing_twice_and_never_gives_up():
    unit = configparser.ConfigParser(strict=True)
    unit.read_string((Path(__file__).parents[2] / "packaging/chunkwise.service").read_text())
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"
    assert unit["Service"]["RestartForceExitStatus"] == "SIGHUP"
    assert unit["Service"]["LimitNICE"] == "-10"
    assert unit["Service"]["ExecStart"].startswith("/usr/bin/chunkwise machine ")


def test_init_renews_an_authority_that_would_expire_before_the_certificate(tmp_path):
    init = [find_program(), "init", "--dir", tmp_path]
    subprocess.run(init, check=True)
    ca, old = tmp_path / "ca.pem", tmp_path / "old.pem"
    assert openssl("x509", "-in", ca, "-key", tmp_path / "ca.key", "-days", 30, "-out", old)
    ca.write_bytes(old.read_bytes())
    old_node = (tmp_path / "node.pem").rename(tmp_path / "old-node.pem")
    subprocess.run(init, check=True)
    assert openssl("x509", "-in", ca, "-checkend", 9 * YEAR)
    assert openssl("verify", "-CAfile", old, tmp_path / "node.pem")
    assert openssl("verify", "-CAfile", ca, old_node)

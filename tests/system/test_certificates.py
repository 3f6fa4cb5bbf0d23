"""A node's certificate is renewed while it serves, and its end is shown in time."""

import signal
import subprocess

import pytest
from local_cluster import free_ports, wait_until
from test_cli import program

import chunkwise
from chunkwise.command import find_program


def sign_anew(keys, days):
    """With the same key, for that many days from now."""
    node = keys / "node.pem"

    def openssl(words, given=b""):
        line = ["openssl", *words.split()]
        return subprocess.run(line, input=given, cwd=keys, check=True, capture_output=True).stdout

    request = openssl("req -new -key node.pem -subj /CN=node -addext subjectAltName=DNS:localhost")
    signing = f"x509 -req -CA ca.pem -CAkey ca.key -copy_extensions copy -days {days}"
    node.write_bytes(openssl(signing, request) + openssl("pkey -in node.pem"))


@pytest.mark.parametrize("command", [["node"], ["machine", "--nodes=1"]], ids=lambda line: line[0])
def test_an_expired_certificate_is_named_and_replaced_on_a_hangup(tmp_path, command):
    keys, log = tmp_path / "keys", tmp_path / "log"
    address = f"localhost:{free_ports(1)[0]}"
    program("init", "--dir", keys, "--host", "localhost").check_returncode()
    sign_anew(keys, -1)
    token = (keys / "token").read_text().strip()

    def connect():
        return chunkwise.connect(address, token=token, ca_file=keys / "ca.pem")

    def hang_up(logged):
        before = log.read_text().count(logged)
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: log.read_text().count(logged) > before, what=logged)

    def days_left():
        with connect() as db:
            return (
                db._transport.get_json("/v1/vitals")["nodes"][0]["certificate_seconds_left"] / 86400
            )

    line = ["env", "--default-signal=HUP", find_program(), *command, "--dir", tmp_path / "data"]
    line += ["--address", address, "--credentials", keys, "--set=node_memory_bytes=256M", "--found"]
    with log.open("w") as output, subprocess.Popen(line, stdout=output) as node:
        try:
            wait_until(lambda: "serving as node" in log.read_text())
            assert "certificate has expired" in log.read_text()
            hang_up("keeps the certificate that it had")

            sign_anew(keys, 10)
            hang_up("certificate expires in")
            assert 9 < days_left() <= 10
            with connect() as db:
                table = db.create_table("t", {"n": "int"}, "n")
                (keys / "node.pem").write_text("half a file")
                hang_up("keeps the certificate that it had")
                assert 9 < days_left() <= 10

                program("init", "--dir", keys, "--host", "localhost").check_returncode()
                hang_up("new connections use")
                assert days_left() > 3000
                table.write([{"n": 1}])
            assert log.read_text().count("serving as node") == 1
        finally:
            node.terminate()


def test_a_certificate_that_no_client_would_take_is_not_made(tmp_path):
    hosts = [f"chunkwise-{n:04}.rack042.prod.eu-west.example" for n in range(2000)]
    refusal = program("init", "--dir", tmp_path, "--host", ",".join(hosts))
    assert refusal.returncode != 0 and "*.db.example.com" in refusal.stderr
    assert not (tmp_path / "node.pem").exists()
    assert program("init", "--dir", tmp_path, "--host", "*.db.example.com").returncode == 0

"""Backups and streams over TLS, which check whom they talk to."""

import contextlib
import ssl
import subprocess

import pytest
import s3_servers
from local_cluster import wait_until
from scripted_broker import ScriptedBroker
from test_stream_doubts import NEW_ID, OLD_ID, catch_up, new_stream, nodes_down

from rig.kafka import TOPIC


@pytest.fixture
def secure(tmp_path):
    """`secure(server)` makes it speak TLS, and gives its certificate."""
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    line = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test".split()
    line += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(line, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)

    def wrap(server):
        def accept():
            plain, address = server.socket.accept()
            return context.wrap_socket(plain, server_side=True), address

        server.get_request = accept
        return certificate

    return wrap


def test_a_backup(start_cluster, secure, monkeypatch):
    with s3_servers.StandIn() as server:
        certificate = secure(server)
        s3_servers.use_endpoint(monkeypatch, server.endpoint.replace("http", "https"))
        cluster = start_cluster(1)
        cluster.connect().create_table("t", {"n": "int"}, "n").write([{"n": 1}])
        assert "certificate" in cluster.command("backup", "s3://backups", check=False).stderr
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
        assert "saved 1 records" in cluster.command("backup", "s3://backups").stdout
        server.shutdown()


def test_a_stream_with_a_password(start_cluster, secure, tmp_path):
    cluster, file = start_cluster(1), tmp_path / "kafka.properties"
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    with contextlib.closing(ScriptedBroker()) as broker:
        broker.partitions[0].append({"n": 1})
        lines = ["security.protocol=sasl_ssl", f"ssl.ca.location={secure(broker)}"]
        lines += ["sasl.mechanism=PLAIN", "sasl.username=ann", "sasl.password="]
        words = "stream", "add", "t", f"--brokers={broker.address}", f"--topic={TOPIC}"
        file.write_text("\n".join(lines) + "hunter3")
        refusal = cluster.command(*words, "--properties", file, check=False).stderr
        assert "SASL authentication error" in refusal and "hunter3" not in refusal
        file.write_text("\n".join(lines) + "hunter2")
        cluster.command(*words, "--properties", file)
        wait_until(lambda: table.get(1))
        cluster.command("down")


@pytest.mark.parametrize("mechanism", ["PLAIN", "SCRAM-SHA-512"])
def test_a_topics_id_is_asked_for_with_the_streams_login(
    start_cluster, secure, tmp_path, mechanism
):
    cluster, file = start_cluster(1), tmp_path / "kafka.properties"
    stream = new_stream(cluster)
    with contextlib.closing(ScriptedBroker()) as broker:
        broker.topic_id, broker.takes_scram = OLD_ID, mechanism != "PLAIN"
        certificate = secure(broker)
        lines = ["security.protocol=SASL_SSL", f"ssl.ca.location={certificate}"]
        lines += [f"sasl.mechanism={mechanism}", "sasl.username=ann", "sasl.password=hunter2"]
        file.write_text("\n".join(lines))
        catch_up(stream, broker, "--properties", file)
        with nodes_down(stream):
            broker.topic_id = NEW_ID
        assert "another id" in stream.stop_of(0)
        cluster.command("down")

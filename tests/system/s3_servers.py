"""Two S3 servers on loopback: a real one, and a strict stand-in that can be made to fail."""

import base64
import contextlib
import hashlib
import hmac
import http.server
import json
import re
import subprocess
import threading
from pathlib import Path
from urllib.parse import parse_qsl, quote, unquote
from xml.sax.saxutils import escape

import psutil
from local_cluster import free_ports, wait_until

KEY_ID, SECRET, BUCKET = "AKIATESTKEY", "test/secret+key", "backups"
WEED = Path(__file__).parents[2] / "build/seaweedfs/bin/weed"


def use_endpoint(monkeypatch, endpoint):
    for name in "ENDPOINT_URL_S3", "SESSION_TOKEN", "CA_BUNDLE", "DEFAULT_REGION", "REGION":
        monkeypatch.delenv(f"AWS_{name}", raising=False)
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
    monkeypatch.setenv("no_proxy", "127.0.0.1")


@contextlib.contextmanager
def seaweedfs(folder):
    """Gives its endpoint."""
    keys = [{"accessKey": KEY_ID, "secretKey": SECRET}]
    identity = {"name": "test", "credentials": keys, "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    parts = ["master", "volume", "filer", "s3"]
    ports = dict(zip([f"{p}.port{kind}" for p in parts for kind in ("", ".grpc")], free_ports(8)))
    line = [WEED, "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    line += ["-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.peers=none"]
    line += ["-master.volumeSizeLimitMB=256", "-volume.max=100", "-volume.minFreeSpace=0"]
    line += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    line += ["-master.electionTimeout=500ms"]
    line += [f"-{name}={port}" for name, port in ports.items()]
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"
    make_bucket = ["curl", "-sf", "--noproxy", "*", "-X", "PUT", f"{endpoint}/{BUCKET}"]
    make_bucket += ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY_ID}:{SECRET}"]
    make_bucket += ["-H", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}"]
    own = {"HOME": str(folder), "TMPDIR": str(folder)}
    with open(folder / "output", "w") as log:
        with subprocess.Popen(line, cwd=folder, env=own, stdout=log, stderr=log) as server:
            try:
                wait_until(lambda: subprocess.run(make_bucket).returncode == 0, what="SeaweedFS")
                for link in psutil.Process(server.pid).connections():
                    assert {end.ip for end in (link.laddr, link.raddr) if end} == {"127.0.0.1"}
                yield endpoint
            finally:
                server.kill()


class StandIn(http.server.ThreadingHTTPServer):
    """It checks signatures by Amazon's rules, and lists three keys or none at a time.

    `fault(method, key)` may wait, and may return a status or a body to answer with, or "lose" the
    reply."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.objects, self.bytes_put, self.lock = {}, 0, threading.Lock()
        self.fault = lambda method, key: None
        self.archived = {}  # The storage classes of the keys that cannot be read.
        self.storage = "STANDARD"  # That of the others.
        self.ignored, self.refused = [], []  # Headers.
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def handle_error(self, request, client_address):
        """Clients are killed on purpose."""


def etag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


def error(status, code, message=""):
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        path, _, query = self.path.partition("?")
        path, query = unquote(path), parse_qsl(query, keep_blank_values=True)
        bucket, _, key = path[1:].partition("/")
        fault = self.server.fault(self.command, key)
        if not self.is_signed(path, query, body):
            status, reply = error(403, "SignatureDoesNotMatch", f"for {KEY_ID}")
        elif bucket != BUCKET:
            status, reply = error(404, "NoSuchBucket")
        elif isinstance(fault, bytes):
            status, reply = 200, fault
        elif isinstance(fault, int):
            status, reply = error(fault, {400: "RequestTimeout", 403: "AccessDenied"}.get(fault))
        else:
            with self.server.lock:
                status, reply = self.act(key, body) if key else self.list_keys(dict(query))
        if fault == "lose":
            self.close_connection = True
            return
        self.send_response(status)
        self.send_header("ETag", etag(reply))
        self.send_header("Content-Length", len(reply))
        if self.command == "HEAD" and self.server.archived.get(key) == "INTELLIGENT_TIERING":
            self.send_header("x-amz-archive-status", "ARCHIVE_ACCESS")
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else reply)

    do_GET = do_HEAD = do_PUT = do_DELETE = answer

    def is_signed(self, path, query, body):
        pattern = rf"AWS4-HMAC-SHA256 Credential={KEY_ID}/(.*), SignedHeaders=(.*), Signature=(.*)"
        scope, names, signature = re.fullmatch(pattern, self.headers["authorization"]).groups()
        query = "&".join(f"{quote(k, safe='')}={quote(v, safe='')}" for k, v in sorted(query))
        headers = "".join(f"{name}:{self.headers[name]}\n" for name in sorted(names.split(";")))
        payload = hashlib.sha256(body).hexdigest()
        request = "\n".join([self.command, quote(path), query, headers, names, payload])
        digest = hashlib.sha256(request.encode()).hexdigest()
        text = "\n".join(["AWS4-HMAC-SHA256", self.headers["x-amz-date"], scope, digest])
        signed = f"AWS4{SECRET}".encode()
        for part in *scope.split("/"), text:
            signed = hmac.digest(signed, part.encode(), "sha256")
        amazons = {name.lower() for name in self.headers if name.lower().startswith("x-amz-")}
        needed = {"host", "x-amz-content-sha256", *amazons}
        return signature == signed.hex() and needed <= set(names.split(";"))

    def act(self, key, body):
        objects = self.server.objects
        if any(name in self.headers for name in self.server.refused):
            return error(501, "NotImplemented")
        for name in self.server.ignored:
            del self.headers[name]
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b""
        if key not in objects and (self.command != "PUT" or "if-match" in self.headers):
            return error(404, "NoSuchKey")
        if self.command != "PUT":
            is_archived = self.command == "GET" and key in self.server.archived
            return error(403, "InvalidObjectState") if is_archived else (200, objects[key])
        if key in objects:
            current = etag(objects[key])
            if "if-none-match" in self.headers or self.headers.get("if-match", current) != current:
                return error(412, "PreconditionFailed")
        if base64.b64decode(self.headers["content-md5"]) != hashlib.md5(body).digest():
            return error(400, "InvalidDigest")
        objects[key] = body
        self.server.bytes_put += len(body)
        return 200, b""

    def list_keys(self, query):
        token = query.get("continuation-token", "")
        after, objects, archived = token[3:], self.server.objects, self.server.archived
        keys = sorted(key for key in objects if key.startswith(query["prefix"]) and key > after)
        page = keys[:3] if token else []
        xml = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size>"
            f"<ETag>{escape(etag(objects[key]))}</ETag>"
            f"<StorageClass>{archived.get(key, self.server.storage)}</StorageClass></Contents>"
            for key in page
        )
        xml += f"<IsTruncated>{str(page != keys).lower()}</IsTruncated>"
        xml += f"<NextContinuationToken>+/={escape(max(page, default=''))}</NextContinuationToken>"
        return 200, f'<?xml version="1.0"?>\n<ListBucketResult>{xml}</ListBucketResult>'.encode()

    def log_message(self, *arguments):
        pass

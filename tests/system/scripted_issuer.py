"""An OpenID Connect issuer on a loopback port, whose tokens are PyJWT's."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, rsa

AUDIENCE = "chunkwise"


def new_key(algorithm):
    if algorithm == "ES256":
        return ec.generate_private_key(ec.SECP256R1())
    return rsa.generate_private_key(65537, 2048)


def published(key):
    if isinstance(key, rsa.RSAPrivateKey):
        return json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(key.public_key()))
    point = key.public_key().public_numbers()
    x, y = (jwt.utils.base64url_encode(n.to_bytes(32, "big")).decode() for n in (point.x, point.y))
    return {"kty": "EC", "crv": "P-256", "x": x, "y": y}


class Issuer(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Pages)
        self.url = f"http://127.0.0.1:{self.server_port}/realm"
        self.keys = {algorithm: new_key(algorithm) for algorithm in ("RS256", "ES256")}
        self.also_published = []
        self.is_up = True
        self.settings = {"sign_on_issuer": self.url, "sign_on_audience": AUDIENCE}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def token(self, user, algorithm="RS256", key=None, headers=None, **claims):
        """A claim of None is left out."""
        now = int(time.time())
        usual = dict(iss=self.url, aud=AUDIENCE, email=user, iat=now, exp=now + 3600)
        usual |= dict(sub=f"id of {user}", email_verified=True)
        given = {name: value for name, value in (usual | claims).items() if value is not None}
        return jwt.encode(given, key or self.keys.get(algorithm), algorithm, headers)


class Pages(BaseHTTPRequestHandler):
    def do_GET(self):
        issuer = self.server
        if self.path == "/realm/.well-known/openid-configuration":
            page = {"issuer": issuer.url, "jwks_uri": f"{issuer.url}/keys"}
        else:
            page = {"keys": [*map(published, issuer.keys.values()), *issuer.also_published]}
        self.send_response(200 if issuer.is_up else 503)
        self.end_headers()
        self.wfile.write(json.dumps(page).encode())

    def log_message(self, *_):
        pass

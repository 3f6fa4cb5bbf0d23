import hashlib


def job(records):
    digest, n = b"", 0
    for t in records:
        digest = hashlib.sha256(digest + f"{t.sender}:{t.receiver}:{t.cents}".encode()).digest()
        n += 1
    return {"entries": n, "seal": digest.hex()}

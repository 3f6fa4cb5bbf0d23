import hashlib


def job(records, every, size):
    # systematic sample for the auditors, thinned by hash so that it can be reproduced
    picked = []
    for i, p in enumerate(records):
        if i % every == 0 or (p.status == "on_hold" and p.gross > 20000):
            token = hashlib.sha256(f"{p.merchant_id}:{p.payout_no}".encode()).hexdigest()[:12]
            picked.append((token, i + 1, p.merchant_id, p.payout_no, str(p.net)))
            if len(picked) > size:
                picked.remove(max(picked))
    return sorted(picked, key=lambda row: row[1])

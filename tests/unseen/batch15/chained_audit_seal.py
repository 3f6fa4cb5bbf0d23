"""Hash chain over large cash transactions, to compare with the seal filed with the regulator."""
import hashlib


def job(records, min_amount=50000):
    seal = "0" * 64
    count = value = 0
    for t in records:
        if t.result != "ok" or t.kind == "refill" or t.amount < min_amount:
            continue
        fields = (seal, t.terminal_id, t.txn_no, t.at.isoformat(), t.kind, t.card_id, t.amount)
        seal = hashlib.sha256("|".join(map(str, fields)).encode()).hexdigest()
        count += 1
        value += t.amount
    return {"entries": count, "value": value, "seal": seal}

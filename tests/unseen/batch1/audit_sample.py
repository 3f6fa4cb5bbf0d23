import hashlib


def ticket(payment, salt):
    text = f"{salt}:{payment.seq}".encode()
    return hashlib.sha256(payment.card_hash + text).hexdigest()[:16]


def job(records, salt, size):
    # repeatable sample: keep the payments with the lowest hash
    best = []
    for p in records:
        if p.amount < 25:
            continue
        t = ticket(p, salt)
        if len(best) < size or t < best[-1][0]:
            best.append((t, p.customer_id, p.seq))
            best.sort()
            best = best[:size]
    return best

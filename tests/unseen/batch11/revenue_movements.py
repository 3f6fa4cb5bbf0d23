from collections import defaultdict


def job(records):
    price = {}
    moves = defaultdict(lambda: {"new": 0, "up": 0, "down": 0})
    for ch in records:
        if ch.error is not None:
            continue
        before = price.get(ch.customer_id)
        if before != ch.cents:
            kind = "new" if before is None else "up" if ch.cents > before else "down"
            moves[ch.charged_at.year][kind] += ch.cents - (before or 0)
        price[ch.customer_id] = ch.cents
    return dict(sorted(moves.items()))

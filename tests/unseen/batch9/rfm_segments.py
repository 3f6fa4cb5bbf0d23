from collections import Counter


def job(records):
    today = max(o.placed_at for o in records)
    buyers = {}
    for o in records:
        _, n, spent = buyers.get(o.buyer_id, (None, 0, 0.0))
        buyers[o.buyer_id] = (o.placed_at, n + 1, spent + o.price * o.quantity)
    segments = Counter()
    for last, n, spent in buyers.values():
        code = "R" if (today - last).days < 180 else "-"
        code += "F" if n >= 10 else "-"
        code += "M" if spent >= 1500 else "-"
        segments[code] += 1
    return dict(segments)

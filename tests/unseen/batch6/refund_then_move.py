from collections import Counter


def job(records):
    last = {}
    moves = Counter()
    examples = []
    for o in records:
        before = last.get(o.buyer_id)
        if before and before.status == "refunded":
            if before.ship_address.split()[0] != o.ship_address.split()[0]:
                moves[o.category] += 1
                if len(examples) < 10:
                    examples.append((o.buyer_id, before.order_id, o.order_id))
        last[o.buyer_id] = o
    return dict(moves), examples

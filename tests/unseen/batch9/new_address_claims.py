from collections import Counter, defaultdict


def job(records):
    seen = defaultdict(set)
    result = Counter()
    for o in records:
        if o.order_no > 1:
            result["usual" if o.address in seen[o.buyer_id] else "new", o.outcome] += 1
        seen[o.buyer_id].add(o.address)
    return sorted(result.items())

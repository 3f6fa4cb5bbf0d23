from collections import Counter, defaultdict


def job(records, steps):
    spend = defaultdict(Counter)
    for o in records:
        spend[o.buyer_id][o.seller_id] += round(o.price * 100) * o.quantity
    main = {buyer: c.most_common(1)[0][0] for buyer, c in spend.items()}
    lengths = Counter()
    for start in main:
        at = start
        for step in range(1, steps + 1):
            at = main.get(at)
            if at == start:
                lengths[step] += 1
            if at is None or at == start:
                break
    return dict(sorted(lengths.items()))

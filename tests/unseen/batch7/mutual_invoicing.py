def job(records):
    billed = {}
    for r in records:
        pair = (r.supplier_id, r.buyer_id)
        if pair in billed:
            billed[pair] += r.net
        else:
            billed[pair] = r.net

    nettable = []
    for (a, b), amount in billed.items():
        if a < b and (b, a) in billed:
            nettable.append((min(amount, billed[(b, a)]), a, b))
    nettable.sort(reverse=True)
    return {
        "pairs": len(nettable),
        "nettable": sum(x[0] for x in nettable),
        "largest": nettable[:10],
    }

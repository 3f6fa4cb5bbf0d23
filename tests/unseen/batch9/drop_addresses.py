def job(records):
    buyers, claims = {}, {}
    for o in records:
        key = " ".join(o.address.upper().split())
        buyers.setdefault(key, set()).add(o.buyer_id)
        if o.outcome == "lost":
            claims[key] = claims.get(key, 0) + 1
    drops = [(n, len(buyers[a]), a) for a, n in claims.items() if len(buyers[a]) > 1]
    return len(drops), sorted(drops, reverse=True)[:15]

from collections import Counter


def job(records, hours):
    prev = None
    hops = Counter()
    for a in records:
        if a.entry == "ecom":
            continue
        if prev is not None and prev.card_id == a.card_id and prev.country != a.country:
            if (a.at - prev.at).total_seconds() < hours * 3600:
                hops[prev.country + ">" + a.country] += 1
        prev = a
    return hops.most_common(12)

from collections import defaultdict


def job(records, min_cards):
    first_fraud = {}
    for r in records:
        if r.is_fraud:
            first_fraud.setdefault(r.card_id, r.auth_at)
    visitors, victims = defaultdict(set), defaultdict(set)
    for r in records:
        if r.is_fraud:
            continue
        visitors[r.merchant_id].add(r.card_id)
        hit = first_fraud.get(r.card_id)
        if hit and 0 <= (hit - r.auth_at).days < 30:
            victims[r.merchant_id].add(r.card_id)
    rates = [
        (len(victims[m]) / len(c), len(c), m) for m, c in visitors.items() if len(c) >= min_cards
    ]
    return sorted(rates, reverse=True)[:15]

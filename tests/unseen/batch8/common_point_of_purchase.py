from collections import defaultdict


def job(records, least):
    first_fraud = {}
    for a in records:
        if a.fraud and a.card_id not in first_fraud:
            first_fraud[a.card_id] = a.at
    everyone, later_hit = defaultdict(set), defaultdict(set)
    for a in records:
        everyone[a.merchant_id].add(a.card_id)
        if a.card_id in first_fraud and a.at < first_fraud[a.card_id]:
            later_hit[a.merchant_id].add(a.card_id)
    rates = [(len(later_hit[m]) / len(c), m) for m, c in everyone.items() if len(c) >= least]
    return sorted(rates, reverse=True)[:15]

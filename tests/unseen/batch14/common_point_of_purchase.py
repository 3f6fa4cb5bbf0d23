"""Which merchants did the defrauded cards visit shortly before the fraud began?"""

from datetime import timedelta
from itertools import groupby


def first_fraud_dates(records):
    first = {}
    for r in records:
        if r.chargeback_reason and r.chargeback_reason.startswith("10"):
            if r.card_id not in first or r.ts < first[r.card_id]:
                first[r.card_id] = r.ts
    return first


def job(records, lookback_days, min_cards, top):
    first_fraud = first_fraud_dates(records)
    lookback = timedelta(days=lookback_days)
    suspects = []
    for merchant, txns in groupby(records, lambda r: r.merchant_id):
        seen, later_hit = set(), set()
        for t in txns:
            seen.add(t.card_id)
            fraud_at = first_fraud.get(t.card_id)
            if fraud_at and fraud_at - lookback <= t.ts < fraud_at:
                later_hit.add(t.card_id)
        if len(later_hit) >= min_cards:
            # +10 so that very small shops do not take all the top places
            share = len(later_hit) / (len(seen) + 10)
            suspects.append((merchant, len(later_hit), len(seen), round(share, 4)))
    suspects.sort(key=lambda s: (-s[3], s[0]))
    return {"fraud_cards": len(first_fraud), "suspects": suspects[:top]}

"""Which merchants did the defrauded cards have in common just before the fraud began?"""

from collections import defaultdict
from datetime import timedelta


def job(records, lookback_days=30, min_cards=20, top=10):
    first_fraud = {}
    for a in records:
        if a.charged_back:
            first_fraud.setdefault(a.card_id, a.authorised_at)

    lookback = timedelta(days=lookback_days)
    everyone, victims = defaultdict(set), defaultdict(set)
    for a in records:
        everyone[a.merchant_id].add(a.card_id)
        fraud_at = first_fraud.get(a.card_id)
        if fraud_at and fraud_at - lookback <= a.authorised_at < fraud_at:
            victims[a.merchant_id].add(a.card_id)

    suspects = [
        (round(len(cards) / len(everyone[m]), 4), len(cards), m)
        for m, cards in victims.items()
        if len(everyone[m]) >= min_cards
    ]
    return sorted(suspects, reverse=True)[:top]

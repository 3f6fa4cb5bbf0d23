"""Spread risk from charged-back cards to their merchants, and on to clean-looking cards."""

import heapq
from collections import defaultdict
from statistics import fmean


def job(records, rounds=3, top=25):
    shoppers = defaultdict(set)
    shops = defaultdict(set)
    for a in records:
        shoppers[a.merchant_id].add(a.card_id)
        shops[a.card_id].add(a.merchant_id)
    known_bad = {a.card_id for a in records if a.charged_back}

    card_risk = {card: float(card in known_bad) for card in shops}
    for _ in range(rounds):
        merchant_risk = {m: fmean(card_risk[c] for c in cards) for m, cards in shoppers.items()}
        card_risk = {
            c: 1.0 if c in known_bad else fmean(merchant_risk[m] for m in merchants)
            for c, merchants in shops.items()
        }
    return heapq.nlargest(
        top, ((round(risk, 6), c) for c, risk in card_risk.items() if c not in known_bad)
    )

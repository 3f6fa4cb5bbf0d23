from collections import defaultdict
from decimal import Decimal


def job(records, merchants=5):
    shops = defaultdict(set)
    claimed = defaultdict(Decimal)
    for r in records:
        if r.reason_code.startswith("13"):
            shops[r.card_id].add(r.merchant_id)
            claimed[r.card_id] += r.amount
    serial = [card for card in shops if len(shops[card]) >= merchants]
    serial.sort(key=lambda card: (-claimed[card], card))
    return len(serial), [(card, len(shops[card]), claimed[card]) for card in serial[:15]]

"""Which ATMs did the disputing cards use shortly before their first dispute?"""
from collections import defaultdict
from datetime import timedelta


def job(records, lookback_days=21, min_cards=8):
    first_dispute = {}
    for t in records:
        if t.disputed:
            first_dispute[t.card_id] = min(t.at, first_dispute.get(t.card_id, t.at))

    lookback = timedelta(days=lookback_days)
    visitors, victims = defaultdict(set), defaultdict(set)
    for t in records:
        if not t.is_atm or t.card_id is None:
            continue
        visitors[t.terminal_id].add(t.card_id)
        hit = first_dispute.get(t.card_id)
        if hit and hit - lookback <= t.at < hit:
            victims[t.terminal_id].add(t.card_id)

    table = [
        {"atm": atm, "victims": len(cards), "rate": round(len(cards) / len(visitors[atm]), 4)}
        for atm, cards in victims.items()
        if len(visitors[atm]) >= min_cards
    ]
    return sorted(table, key=lambda row: (-row["rate"], row["atm"]))[:20]

from collections import defaultdict


def job(records, min_cards):
    cards = defaultdict(set)
    bad = set()
    for a in records:
        if a.device is not None:
            cards[a.device].add(a.card_id)
            if a.is_fraud:
                bad.add(a.device)
    rows = [(d.hex(), len(c), d in bad) for d, c in cards.items() if len(c) >= min_cards]
    rows.sort(key=lambda row: (-row[1], row[0]))
    return {"devices": len(cards), "shared": rows[:50]}

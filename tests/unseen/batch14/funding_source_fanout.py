"""A stolen debit card tends to load many prepaid cards in a short period."""

from collections import Counter, defaultdict
from datetime import timedelta


def busiest_window(loads, span):
    inside = Counter()
    left = 0
    best, best_start = 0, None
    for at, card in loads:
        inside[card] += 1
        while at - loads[left][0] > span:
            old = loads[left][1]
            inside[old] -= 1
            if not inside[old]:
                del inside[old]
            left += 1
        if len(inside) > best:
            best, best_start = len(inside), loads[left][0]
    return best, best_start


def job(records, days, min_cards, top):
    loads = defaultdict(list)
    for r in records:
        if r.funding_source:
            loads[r.funding_source].append((r.at, r.card_id))

    flagged = []
    for source, history in loads.items():
        cards, start = busiest_window(sorted(history), timedelta(days=days))
        if cards >= min_cards:
            flagged.append((source, cards, start.date().isoformat(), len(history)))
    flagged.sort(key=lambda f: (-f[1], f[0]))
    return {"sources": len(loads), "flagged": len(flagged), "top": flagged[:top]}

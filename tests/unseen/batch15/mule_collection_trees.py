"""For the biggest collectors of remittances, how wide is the network feeding them?"""
from collections import Counter, defaultdict


def feeders(senders, start, depth):
    seen, frontier, layers = {start}, {start}, []
    for _ in range(depth):
        frontier = {s for card in frontier for s in senders.get(card, ())} - seen
        seen |= frontier
        layers.append(len(frontier))
    return layers


def job(records, min_senders=2, depth=3, collectors=15):
    senders = defaultdict(set)
    received, withdrawn = Counter(), Counter()
    for t in records:
        if t.result != "ok":
            continue
        if t.kind == "send":
            senders[t.recipient_card].add(t.card_id)
            received[t.recipient_card] += t.amount
        elif t.kind == "withdrawal":
            withdrawn[t.card_id] += t.amount
    suspects = [
        c
        for c, who in senders.items()
        if len(who) >= min_senders and withdrawn[c] >= 0.8 * received[c]
    ]
    suspects.sort(key=lambda c: (-received[c], c))
    return {
        c: {"received": received[c], "layers": feeders(senders, c, depth)}
        for c in suspects[:collectors]
    }

"""Refund abuse: cards that were paid back more than they ever spent at a merchant."""

from collections import Counter


def job(records, top=30):
    spent = Counter()
    refunded = Counter()
    for r in records:
        if not r.approved:
            continue
        ledger = refunded if r.kind == "refund" else spent
        ledger[r.merchant_id, r.card_id] += round(r.amount * 100)

    excess = refunded - spent
    by_card = {}
    for (merchant, card), pence in excess.items():
        by_card.setdefault(card, []).append((pence, merchant))

    ranked = sorted(by_card.items(), key=lambda kv: (-sum(p for p, _ in kv[1]), kv[0]))
    return {
        "total_excess": sum(excess.values()) / 100,
        "cards": len(by_card),
        "at_several_merchants": sum(len(v) > 1 for v in by_card.values()),
        "largest": [
            (card, sum(p for p, _ in hits) / 100, len(hits), max(hits)[1])
            for card, hits in ranked[:top]
        ],
    }

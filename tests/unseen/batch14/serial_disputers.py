from collections import defaultdict


def job(records, min_merchants=2, top=50):
    # friendly fraud: cardholders who dispute at several different merchants
    cards = defaultdict(lambda: {"sales": 0, "disputes": 0, "pence": 0, "merchants": set()})
    for r in records:
        if r.kind == "sale" and r.approved:
            card = cards[r.card_id]
            card["sales"] += 1
            if r.chargeback_at:
                card["disputes"] += 1
                card["pence"] += round(r.amount * 100)
                card["merchants"].add(r.merchant_id)

    out = []
    for card_id, c in cards.items():
        if len(c["merchants"]) >= min_merchants:
            out.append(
                {
                    "card": card_id,
                    "merchants": len(c["merchants"]),
                    "dispute_rate": round(c["disputes"] / c["sales"], 3),
                    "disputed": c["pence"] / 100,
                }
            )
    out.sort(key=lambda x: (-x["merchants"], -x["disputed"], x["card"]))
    return {"cards": len(cards), "repeat_disputers": len(out), "worst": out[:top]}

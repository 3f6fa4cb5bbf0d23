def job(records, tries=3):
    hits = []
    card = None
    wrong = 0
    for r in records:
        if r.card_id != card:
            card = r.card_id
            wrong = 0
        if r.outcome == "wrong_pin":
            wrong += 1
            continue
        if r.outcome == "ok" and wrong >= tries:
            hits.append((r.amount, wrong, card, r.withdrawn_at.isoformat()))
        wrong = 0
    hits.sort(reverse=True)
    return len(hits), hits[:20]

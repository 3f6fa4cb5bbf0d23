def job(records):
    blocked_from = {}
    for ch in records:
        if ch.chargeback:
            blocked_from[ch.card] = min(ch.charged_at, blocked_from.get(ch.card, ch.charged_at))
    saved = forgone = 0
    for ch in records:
        if ch.error or ch.card not in blocked_from or ch.charged_at <= blocked_from[ch.card]:
            continue
        if ch.chargeback:
            saved += ch.cents
        else:
            forgone += ch.cents
    return {"cards": len(blocked_from), "saved": saved, "forgone": forgone}

def job(records, capital):
    capital = float(capital)
    bought = skipped = 0
    for inv in records:
        face = float(inv.net)
        if face > capital * 0.02:
            skipped += 1
            continue
        bought += 1
        capital += face * 0.022 if inv.paid_at else -face * 0.1
    return bought, skipped, round(capital, 2)

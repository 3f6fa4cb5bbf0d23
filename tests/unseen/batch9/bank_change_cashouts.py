def job(records, factor):
    alerts = []
    seller = None
    for p in records:
        if p.seller_id != seller:
            seller, bank, n, total = p.seller_id, p.bank_account, 0, 0
        if p.bank_account != bank and p.gross * n > factor * total:
            alerts.append((p.gross, p.seller_id, p.requested_at))
        bank = p.bank_account
        n += 1
        total += p.gross
    return len(alerts), sorted(alerts)[-10:]

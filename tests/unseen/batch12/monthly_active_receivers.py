def job(records):
    """Distinct wallets paid each month, split into new, retained and lost."""
    active = {}
    for t in records:
        if t.to_wallet_id is not None and t.status == "settled":
            active.setdefault(t.sent_at.strftime("%Y-%m"), set()).add(t.to_wallet_id)

    ever, previous, lines = set(), set(), []
    for month, wallets in sorted(active.items()):
        lines.append(
            dict(
                month=month,
                active=len(wallets),
                new=len(wallets - ever),
                retained=len(wallets & previous),
                lost=len(previous - wallets),
            )
        )
        ever |= wallets
        previous = wallets
    return lines

from decimal import Decimal


def job(records, opening, cap, skim):
    """Replay the book against one shared pool that funds instant payouts."""
    pool = Decimal(opening)
    share = Decimal(skim)
    paid = deferred = sweeps = 0
    for e in records:
        if e.kind == "sale":
            pool += (e.amount * share).quantize(Decimal("0.01"))
            if pool > cap:
                pool -= Decimal(cap) / 2
                sweeps += 1
        elif e.kind == "payout":
            if -e.amount <= pool:
                pool += e.amount
                paid += 1
            else:
                deferred += 1
    return {"closing": pool, "paid": paid, "deferred": deferred, "sweeps": sweeps}

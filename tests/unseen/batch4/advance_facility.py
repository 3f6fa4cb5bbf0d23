from decimal import Decimal


def job(records, facility):
    pool = Decimal(facility)
    granted = refused = 0
    for r in records:
        if r.status == "paid":
            pool += r.fees
        elif r.gross <= pool:
            pool -= r.gross
            granted += 1
        else:
            refused += 1
    return {"granted": granted, "refused": refused, "left": pool}

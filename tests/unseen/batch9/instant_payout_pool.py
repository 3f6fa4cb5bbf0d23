from decimal import Decimal


def job(records, pool):
    cash = Decimal(pool)
    advanced = refused = 0
    for p in records:
        if p.gross <= cash:
            cash -= p.gross
            advanced += 1
        else:
            refused += 1
        cash += p.fee * 10
    return advanced, refused, cash

def job(records):
    result = {}
    for currency in ("EUR", "USD", "PLN"):
        net = sorted(p.gross - p.refunds - p.fee for p in records if p.currency == currency)
        if net:
            result[currency] = [net[len(net) * i // 10] for i in range(1, 10)]
    return result

from decimal import ROUND_HALF_UP, Decimal


def expected_fee(batch):
    return (batch.gross * batch.contract_bps / 10000).quantize(Decimal("0.01"), ROUND_HALF_UP)


def job(records, tolerance="0.01"):
    slack = Decimal(tolerance)
    owed = {}
    worst = None
    for batch in records:
        extra = batch.fees - expected_fee(batch)
        if extra <= slack:
            continue
        owed[batch.currency] = owed.get(batch.currency, 0) + extra
        if worst is None or extra > worst[0]:
            worst = (extra, batch.merchant_id, batch.batch_no)
    return {"owed": owed, "worst": worst}

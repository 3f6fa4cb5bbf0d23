from decimal import ROUND_HALF_UP, Decimal

RATES = {"GBP": Decimal("0.20"), "EUR": Decimal("0.21")}


def job(records, stop_after=40):
    errors = []
    checked = 0
    for r in records:
        try:
            rate = RATES[r.currency]
        except KeyError:
            continue
        checked += 1
        due = (r.amount * rate).quantize(Decimal("0.01"), rounding=ROUND_HALF_UP)
        if due != r.tax:
            errors.append(
                "{}/{}: charged {} expected {}".format(r.subscriber_id, r.charge_no, r.tax, due)
            )
            if len(errors) == stop_after:
                break
    return {"checked": checked, "errors": errors}

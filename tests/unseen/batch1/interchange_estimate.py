from decimal import ROUND_HALF_UP, Decimal

EEA = ("DE", "FR", "ES", "NL")
PENNY = Decimal("0.01")


def region_of(country, home):
    if country == home:
        return "domestic"
    elif country in EEA:
        return "eea"
    else:
        return "international"


def fee_for(amount, region, channel):
    if region == "domestic":
        rate = Decimal("0.002")
    elif channel == "pos":
        rate = Decimal("0.003")
    else:
        rate = Decimal("0.0115") if region == "eea" else Decimal("0.015")
    return max(PENNY, (amount * rate).quantize(PENNY, rounding=ROUND_HALF_UP))


def job(records, home):
    fees = {}
    for r in records:
        if r.approved:
            region = region_of(r.country, home)
            key = (r.currency, region)
            fees.setdefault(key, Decimal(0))
            fees[key] += fee_for(r.amount, region, r.channel)
    return [(cur, region, fee) for (cur, region), fee in sorted(fees.items())]

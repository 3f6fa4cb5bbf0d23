"""Finance: the daily flash and the month's close."""

from collections import defaultdict
from dataclasses import dataclass
from datetime import timedelta
from decimal import ROUND_HALF_UP, Decimal

CENT = Decimal("0.01")
REGIONS = {
    "US": "North America",
    "CA": "North America",
    "MX": "Latin America",
    "BR": "Latin America",
    "GB": "Europe",
    "DE": "Europe",
    "FR": "Europe",
    "ES": "Europe",
    "RO": "Europe",
}


def in_month(payments, year, month):
    for p in payments:
        if p.ts.year == year and p.ts.month == month:
            yield p


def daily_flash(payments, day):
    """One day's approved volume by channel, against the same day a week before."""
    week_before = day - timedelta(days=7)
    now, then = defaultdict(float), defaultdict(float)
    for p in payments:
        if p.status == "approved":
            if p.ts.date() == day:
                now[p.channel] += p.amount_usd
            elif p.ts.date() == week_before:
                then[p.channel] += p.amount_usd
    return {c: (usd, usd / then[c] - 1 if then[c] else None) for c, usd in now.items()}


@dataclass
class Revenue:
    count: int = 0
    volume: float = 0.0
    fees: Decimal = Decimal(0)


def fee_income_by_region(payments, year, month):
    report = defaultdict(Revenue)
    for p in in_month(payments, year, month):
        if p.fee is not None:
            line = report[REGIONS.get(p.country, "Rest of world"), p.channel]
            line.count += 1
            line.volume += p.amount_usd
            line.fees += p.fee
    return dict(report)


def trial_balance(payments, year, month):
    ledger = {}
    for p in in_month(payments, year, month):
        if p.status != "approved":
            continue
        entry = ledger.setdefault(p.currency, {"debit": Decimal("0.00"), "credit": Decimal("0.00")})
        side = "credit" if p.kind in {"deposit", "refund"} else "debit"
        entry[side] += p.amount
    return [
        (ccy, e["debit"], e["credit"], e["debit"] - e["credit"])
        for ccy, e in sorted(ledger.items())
    ]


def merchant_invoice(payments, merchant, start, end, rate):
    """Commission is rounded on every sale, as the contract says."""
    gross = defaultdict(Decimal)
    commission = defaultdict(Decimal)
    for p in payments:
        if p.merchant != merchant or p.status != "approved" or not start <= p.ts < end:
            continue
        if p.kind == "refund":
            gross[p.currency] -= p.amount
        else:
            gross[p.currency] += p.amount
            commission[p.currency] += (p.amount * rate).quantize(CENT, rounding=ROUND_HALF_UP)
    return {c: (gross[c], commission[c], gross[c] - commission[c]) for c in gross}


def revenue_concentration(payments, start, end, top):
    fees = defaultdict(Decimal)
    for p in payments:
        if p.merchant and p.fee and start <= p.ts < end:
            fees[p.merchant] += p.fee
    total = sum(fees.values())
    running = Decimal(0)
    table = []
    ranked = sorted(fees.items(), key=lambda item: (-item[1], item[0]))
    for rank, (merchant, fee) in enumerate(ranked[:top], start=1):
        running += fee
        table.append((rank, merchant, fee, float(100 * running / total)))
    return table


def fraud_loss_basis_points(payments, country):
    volume = {}
    losses = {}
    for p in payments:
        if p.home_country == country and p.status == "approved":
            month = "%d-%02d" % (p.ts.year, p.ts.month)
            volume[month] = volume.get(month, 0) + p.amount_usd
            if p.is_fraud:
                losses[month] = losses.get(month, 0) + p.amount_usd
    result = []
    for month in sorted(volume):
        loss = losses.get(month, 0)
        result.append((month, volume[month], loss, 10000 * loss / volume[month]))
    return result


def settlement_day(ts, cutoff_hour):
    day = ts.date()
    if ts.hour >= cutoff_hour:
        day += timedelta(days=1)
    while day.weekday() >= 5:
        day += timedelta(days=1)
    return day


def funding_calendar(payments, currency, since, cutoff_hour):
    due = defaultdict(Decimal)
    for p in payments:
        if p.currency == currency and p.ts >= since and p.status == "approved" and p.merchant:
            sign = -1 if p.kind == "refund" else 1
            due[settlement_day(p.ts, cutoff_hour)] += sign * p.amount
    return sorted(due.items())


def customer_fee_file(payments, year, month, minimum):
    """One line for each customer to be billed. It goes to the billing system."""
    owed = defaultdict(Decimal)
    for p in in_month(payments, year, month):
        if p.fee:
            owed[p.account] += p.fee
    return [(a, fee.quantize(CENT, ROUND_HALF_UP)) for a, fee in owed.items() if fee >= minimum]


def key_account_exposure(payments, account, start, end):
    totals = defaultdict(lambda: defaultdict(float))
    for p in payments:
        if p.account == account and start <= p.ts < end:
            totals[p.kind][p.status] += p.amount_usd
            if p.is_fraud and p.status == "approved":
                totals[p.kind]["fraud paid out"] += p.amount_usd
    return {kind: dict(by_status) for kind, by_status in totals.items()}

"""Stand-up numbers and quick questions from support. Anyone may add to this file."""

import heapq
from collections import Counter, defaultdict
from decimal import Decimal

from wide.batch8.common import DAY, between, is_abroad, is_sale, ranked
from wide.batch8.stats import Rate
from wide.batch8.textnorm import split_processor


def approval_rate_by_channel(payments, since):
    rates = defaultdict(Rate)
    for p in payments:
        if p.ts >= since:
            rates[p.channel].observe(p.status == "approved")
    return {channel: (rate.total, rate.value) for channel, rate in rates.items()}


def why_declined(payments, since, country):
    return Counter(
        p.decline_reason
        for p in payments
        if p.decline_reason and p.country == country and p.ts >= since
    )


def sales_per_day(payments, since):
    count = Counter()
    usd = defaultdict(float)
    for p in payments:
        if p.ts >= since and is_sale(p):
            day = p.ts.date()
            count[day] += 1
            usd[day] += p.amount_usd
    return [(day.isoformat(), count[day], round(usd[day], 2)) for day in sorted(count)]


def biggest_of_the_day(payments, day, n=25):
    approved = (p for p in between(payments, day, day + DAY) if p.status == "approved")
    top = heapq.nlargest(n, approved, key=lambda p: (p.amount_usd, p.txn_id))
    return [(p.txn_id, p.account, p.kind, p.amount_usd, p.descriptor) for p in top]


def recent_activity(payments, account, n=30):
    rows = [
        (p.ts, p.descriptor, p.amount, p.currency, p.status)
        for p in payments
        if p.account == account
    ]
    return rows[-n:][::-1]


def cards_on_account(payments, account):
    cards = {}
    for p in payments:
        if p.account != account:
            continue
        if p.card not in cards:
            cards[p.card] = {"first_used": p.ts, "last_used": p.ts, "uses": 0}
        cards[p.card]["last_used"] = p.ts
        cards[p.card]["uses"] += 1
    return cards


def merchant_snapshot(payments, merchant, since):
    attempts = declines = frauds = 0
    sales = 0.0
    for p in payments:
        if p.merchant == merchant and p.ts >= since:
            attempts += 1
            declines += p.status == "declined"
            frauds += p.is_fraud
            if is_sale(p):
                sales += p.amount_usd
    return {
        "attempts": attempts,
        "declines": declines,
        "frauds": frauds,
        "sales_usd": round(sales, 2),
    }


def fraud_loss_to_date(payments, since):
    return sum(
        p.amount_usd for p in payments if p.is_fraud and p.status == "approved" and p.ts >= since
    )


def traffic_heatmap(payments, since, channel):
    grid = [[0] * 24 for _ in range(7)]
    for p in payments:
        if p.channel == channel and p.ts >= since:
            grid[p.ts.weekday()][p.ts.hour] += 1
    return grid


def slow_authorisations(payments, day, sla_ms):
    seen, slow, worst = Counter(), Counter(), defaultdict(int)
    for p in between(payments, day, day + DAY):
        hour = p.ts.hour
        seen[hour] += 1
        if p.latency_ms > sla_ms:
            slow[hour] += 1
        worst[hour] = max(worst[hour], p.latency_ms)
    return [(hour, seen[hour], slow[hour], worst[hour]) for hour in sorted(seen)]


def travel_corridors(payments, since):
    trips = Counter(
        f"{p.home_country}->{p.country}"
        for p in payments
        if p.ts >= since and p.channel == "pos" and is_abroad(p)
    )
    return ranked(trips, 15)


def processor_share(payments, since):
    volume = defaultdict(float)
    for p in payments:
        if is_sale(p) and p.ts >= since:
            processor, _ = split_processor(p.descriptor)
            volume[processor] += p.amount_usd
    total = sum(volume.values())
    return {processor: 100 * usd / total for processor, usd in volume.items()}


def find_disputed_charge(payments, text, amount, day):
    """The caller remembers part of the name, the day, and roughly how much."""
    text = text.upper()
    hits = (
        (abs(p.amount - amount), p.txn_id, p.account, p.descriptor)
        for p in payments
        if p.ts.date() == day.date()
        and text in p.descriptor
        and abs(p.amount - amount) <= Decimal("10.00")
    )
    return heapq.nsmallest(20, hits)


def feed_health(payments, since):
    problems = Counter()
    for p in payments:
        if p.ts < since:
            continue
        problems["rows"] += 1
        if p.risk_score is None:
            problems["no score"] += 1
        if p.kind in ("purchase", "refund") and not p.merchant:
            problems["no merchant"] += 1
        if p.channel in ("pos", "atm") and (p.lat is None or p.lon is None):
            problems["no location"] += 1
        if p.status == "declined" and p.decline_reason is None:
            problems["no reason"] += 1
        if len(p.descriptor) > 40:
            problems["long descriptor"] += 1
    return dict(problems)


def active_customers(payments, since):
    return len({p.account for p in payments if p.ts >= since and p.status == "approved"})


def busiest_merchants(payments, since, n=20):
    return ranked(Counter(p.merchant for p in payments if is_sale(p) and p.ts >= since), n)

"""Jobs of the operations desk and the growth team."""

import datetime as dt
import heapq
import statistics
from collections import Counter, defaultdict, deque
from itertools import pairwise


def wallboard(payments, now, hours):
    """The last few hours by channel, beside the same hours of the day before."""
    width, day = dt.timedelta(hours=hours), dt.timedelta(days=1)
    tiles = defaultdict(lambda: dict(attempts=0, approved=0, usd=0.0, slowest=0))
    for p in payments:
        if now - width <= p.ts < now:
            tile = tiles[p.channel, "today"]
        elif now - day - width <= p.ts < now - day:
            tile = tiles[p.channel, "yesterday"]
        else:
            continue
        tile["attempts"] += 1
        if p.status == "approved":
            tile["approved"] += 1
            tile["usd"] += p.amount_usd
        if p.latency_ms > tile["slowest"]:
            tile["slowest"] = p.latency_ms
    return dict(tiles)


def apdex_by_country(payments, start, end, target_ms):
    def mood(ms):
        return "happy" if ms <= target_ms else "tolerating" if ms <= 4 * target_ms else "upset"

    c = Counter((p.country, mood(p.latency_ms)) for p in payments if start <= p.ts < end)
    scores = {}
    for country in sorted({country for country, _ in c}):
        happy, tolerating, upset = (c[country, m] for m in ("happy", "tolerating", "upset"))
        scores[country] = (happy + tolerating / 2) / (happy + tolerating + upset)
    return scores


def merchant_silences(payments, merchant, since):
    """The longest stretches in which a merchant got nothing approved."""
    times = sorted(
        p.ts for p in payments if p.merchant == merchant and p.status == "approved" if p.ts >= since
    )
    return heapq.nlargest(15, (((b - a).total_seconds(), a, b) for a, b in pairwise(times)))


def trailing_decline_rate(payments, country, days):
    total = Counter()
    declined = Counter()
    for p in payments:
        if p.country == country:
            d = p.ts.date()
            total[d] += 1
            if p.status == "declined":
                declined[d] += 1

    window = deque(maxlen=days)
    chart = []
    for d in sorted(total):
        window.append(d)
        rate = sum(declined[x] for x in window) / sum(total[x] for x in window)
        chart.append((d.isoformat(), 100 * rate))
    return chart


SPENDING_GROUPS = {
    "groceries": [5411, 5499],
    "eating out": [5812, 5814],
    "getting around": [4111, 4121, 5541],
    "travel": [4511, 7011],
    "bills": [4814, 4900],
}


def where_my_money_went(payments, account, since):
    group_of = {mcc: name for name, codes in SPENDING_GROUPS.items() for mcc in codes}
    months = defaultdict(lambda: defaultdict(float))
    for p in payments:
        if p.account != account or p.ts < since:
            continue
        if p.kind == "purchase" and p.status == "approved":
            months[p.ts.strftime("%Y-%m")][group_of.get(p.mcc, "other")] += p.amount_usd
    return {month: dict(groups) for month, groups in months.items()}


def new_and_returning_shoppers(payments, merchant, since):
    known = set()
    weeks = defaultdict(Counter)
    for p in payments:
        if p.merchant == merchant and p.kind == "purchase":
            if p.ts >= since:
                week = (p.ts - since).days // 7
                weeks[week]["returning" if p.account in known else "new"] += 1
            known.add(p.account)
    return [(week, n["new"], n["returning"]) for week, n in sorted(weeks.items())]


def repurchase_intervals(payments, categories):
    """Quartiles of the days until an account buys in the same category again."""
    last_bought = {}
    gaps = defaultdict(list)
    for p in payments:
        if p.mcc in categories and p.kind == "purchase" and p.status == "approved":
            before = last_bought.get((p.account, p.mcc))
            if before:
                gaps[p.mcc].append((p.ts - before) / dt.timedelta(days=1))
            last_bought[p.account, p.mcc] = p.ts
    return {
        mcc: statistics.quantiles(days, n=4, method="inclusive")
        for mcc, days in gaps.items()
        if len(days) > 1
    }


def growth_accounting(payments, min_usd):
    active = defaultdict(set)
    for p in payments:
        if p.status == "approved" and p.amount_usd >= min_usd:
            active[p.ts.month].add(p.account)

    report = []
    ever, previous = set(), set()
    for month in sorted(active):
        current = active[month]
        report.append(
            {
                "month": month,
                "new": len(current - ever),
                "retained": len(current & previous),
                "resurrected": len((current & ever) - previous),
                "lapsed": len(previous - current),
            }
        )
        ever |= current
        previous = current
    return report


def spending_after_deposit(payments, min_deposit, days):
    # does money burn a hole in the pocket?
    count = [0] * days
    usd = [0.0] * days
    paid_in = None
    for p in payments:
        if p.status != "approved":
            continue
        if p.kind == "deposit" and p.amount_usd >= min_deposit:
            paid_in = p
        elif p.kind == "purchase" and paid_in is not None and paid_in.account == p.account:
            age = (p.ts - paid_in.ts).days
            if age < days:
                count[age] += 1
                usd[age] += p.amount_usd
    return [(age, count[age], usd[age] / count[age]) for age in range(days) if count[age]]


def outage_blast_radius(payments, start, end, slow_ms):
    hit = [
        p
        for p in payments
        if start <= p.ts < end and (p.decline_reason == "do_not_honor" or p.latency_ms > slow_ms)
    ]
    return {
        "payments": len(hit),
        "customers": len({p.account for p in hit}),
        "merchants": len({p.merchant for p in hit if p.merchant}),
        "usd": sum(p.amount_usd for p in hit),
        "first": min((p.ts for p in hit), default=None),
        "last": max((p.ts for p in hit), default=None),
    }

"""Merchant risk, and looking into one merchant."""

from collections import Counter, defaultdict
from datetime import timedelta
from statistics import quantiles


def merchant_daily_health(table, merchant, since):
    days = {}
    for tx in table:
        if tx.merchant != merchant or tx.ts < since:
            continue
        d = days.setdefault(tx.ts.date().isoformat(), dict(n=0, declined=0, fraud=0, usd=0.0))
        d["n"] += 1
        d["usd"] += tx.amount_usd
        if tx.status == "declined":
            d["declined"] += 1
        if tx.is_fraud:
            d["fraud"] += 1
    return dict(sorted(days.items()))


def merchant_decline_breakdown(table, merchant, since, until, by):
    rows = [tx for tx in table if tx.merchant == merchant and since <= tx.ts < until]
    tally = Counter((getattr(tx, by), tx.decline_reason or "none") for tx in rows)
    return [(value, reason, n, n / len(rows)) for (value, reason), n in tally.most_common()]


def merchant_ticket_percentiles(table, merchant, since):
    tickets = defaultdict(list)
    for tx in table:
        if tx.merchant == merchant and tx.kind == "purchase" and tx.ts >= since:
            tickets[tx.channel].append(tx.amount_usd)
    result = {}
    for channel, values in tickets.items():
        if len(values) >= 2:
            q = quantiles(values, n=100, method="inclusive")
            result[channel] = {"p10": q[9], "p50": q[49], "p90": q[89], "p99": q[98]}
    return result


def cards_exposed_in_breach(table, merchant, since, until):
    """Cards used at the merchant during the breach, and the fraud on them since."""
    exposed = {}
    for tx in table:
        if tx.merchant == merchant and since <= tx.ts < until:
            exposed.setdefault(tx.card, tx.ts)
    hit = set()
    loss = 0.0
    for tx in table:
        if tx.is_fraud and tx.card in exposed and tx.ts > exposed[tx.card]:
            hit.add(tx.card)
            loss += tx.amount_usd
    return {"to_reissue": len(exposed), "already_hit": len(hit), "loss_usd": loss}


def merchant_customers_also_shop(table, merchant, since):
    customers = {tx.account for tx in table if tx.merchant == merchant and tx.ts >= since}
    elsewhere = Counter()
    for tx in table:
        if tx.account in customers and tx.ts >= since and tx.merchant not in (None, merchant):
            elsewhere[tx.merchant] += 1
    return sorted(elsewhere.items(), key=lambda kv: (-kv[1], kv[0]))[:25]


def monitoring_programme(table, since, until, min_sales, tiers):
    """tiers: (name, least dispute ratio), worst first."""
    sales = Counter()
    disputes = Counter()
    for tx in table:
        if tx.kind == "purchase" and tx.status != "declined" and since <= tx.ts < until:
            sales[tx.merchant] += 1
            if tx.is_fraud or tx.status == "reversed":
                disputes[tx.merchant] += 1
    listed = []
    for merchant, n in sales.items():
        ratio = disputes[merchant] / n
        tier = next((name for name, least in tiers if ratio >= least), None)
        if tier and n >= min_sales:
            listed.append((merchant, tier, n, ratio))
    return sorted(listed, key=lambda row: (-row[3], row[0]))[:500]


def refunds_without_purchase(table, days):
    current, bought = None, {}
    orphans = defaultdict(lambda: [0, 0.0])
    for tx in table:
        if tx.account != current:
            current, bought = tx.account, {}
        if tx.kind == "purchase":
            bought[tx.merchant] = tx.ts
        elif tx.kind == "refund":
            when = bought.get(tx.merchant)
            if when is None or tx.ts - when > timedelta(days=days):
                orphans[tx.mcc][0] += 1
                orphans[tx.mcc][1] += tx.amount_usd
    return dict(orphans)


def merchant_worst_minutes(table, merchant, minutes, since):
    width = minutes * 60
    attempts, declines = Counter(), Counter()
    for tx in table:
        if tx.merchant == merchant and tx.ts >= since:
            slot = int(tx.ts.timestamp()) // width * width
            attempts[slot] += 1
            if tx.status == "declined":
                declines[slot] += 1
    worst = sorted(declines, key=lambda slot: (-declines[slot], slot))[:20]
    return [(slot, declines[slot], attempts[slot]) for slot in worst]


def merchant_fraud_cases(table, merchant, since):
    cases = [
        {
            "ts": tx.ts,
            "txn_id": tx.txn_id,
            "card": tx.card,
            "amount": f"{tx.amount:.2f} {tx.currency}",
            "ip": tx.ip or "-",
        }
        for tx in table
        if tx.is_fraud and tx.merchant == merchant and tx.ts >= since
    ]
    cases.sort(key=lambda c: (c["ts"], c["txn_id"]), reverse=True)
    return cases[:500]

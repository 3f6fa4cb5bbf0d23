"""Merchant success and growth."""
import itertools
import statistics
from collections import Counter, defaultdict
from typing import NamedTuple


def top(counts, n):
    return sorted(counts.items(), key=lambda kv: (-kv[1], kv[0]))[:n]


class Week(NamedTuple):
    week: int
    attempts: int
    approval_rate: float
    sales_usd: float


def merchant_weekly_review(payments, merchant):
    attempts, approved, sales = Counter(), Counter(), Counter()
    for p in payments:
        if p.merchant == merchant and p.kind == "purchase":
            week = p.ts.isocalendar().week
            attempts[week] += 1
            if p.status == "approved":
                approved[week] += 1
                sales[week] += p.amount_usd
    return [Week(w, n, approved[w] / n, sales[w]) for w, n in sorted(attempts.items())]


def repeat_customers(payments, merchant):
    visits = Counter(p.account for p in payments if p.merchant == merchant and p.kind == "purchase")
    return Counter(min(n, 10) for n in visits.values())


def customers_also_shop_at(payments, merchant, since):
    customers = {p.account for p in payments if p.merchant == merchant and p.ts >= since}
    others = Counter()
    for p in payments:
        if p.account in customers and p.ts >= since and p.merchant not in (None, merchant):
            others[p.merchant] += 1
    return top(others, 15)


def ticket_quartiles(payments, merchant):
    tickets = defaultdict(list)
    for p in payments:
        if p.merchant == merchant and p.status == "approved":
            tickets[p.channel].append(p.amount_usd)
    return {
        channel: statistics.quantiles(xs, n=4, method="inclusive")
        for channel, xs in tickets.items()
        if len(xs) > 1
    }


def merchants_losing_sales(payments, month):
    before, now = Counter(), Counter()
    for p in payments:
        if p.kind != "purchase" or p.status != "approved":
            continue
        if p.ts.month == month:
            now[p.merchant] += 1
        elif p.ts.month == month - 1:
            before[p.merchant] += 1
    return top(before - now, 30)


def merchant_declines_today(payments, merchant, start, end):
    outcomes = {}
    for p in payments:
        if p.merchant == merchant and start <= p.ts < end:
            label = p.decline_reason or p.status
            outcomes[label] = outcomes.get(label, 0) + 1
    return outcomes


def daily_active_accounts(payments, since):
    active = defaultdict(set)
    for p in payments:
        if p.ts >= since and p.status == "approved":
            active[p.ts.date()].add(p.account)
    return {day: len(accounts) for day, accounts in sorted(active.items())}


def app_cohort_retention(payments, home):
    table = Counter()
    in_app = (p for p in payments if p.channel == "app" and p.home_country == home)
    for _, rows in itertools.groupby(in_app, lambda p: p.account):
        months = sorted({p.ts.month for p in rows})
        for m in months:
            table[months[0], m - months[0]] += 1
    return table


def win_back_audience(payments, quiet_since, min_purchases):
    last_seen, purchases, home = {}, Counter(), {}
    for p in payments:
        last_seen[p.account] = p.ts
        home[p.account] = p.home_country
        if p.kind == "purchase":
            purchases[p.account] += 1
    return Counter(
        home[a] for a, ts in last_seen.items() if ts < quiet_since and purchases[a] >= min_purchases
    )


def next_category(payments, mcc):
    following = Counter()
    purchases = (p for p in payments if p.kind == "purchase")
    for a, b in itertools.pairwise(purchases):
        if a.account == b.account and a.mcc == mcc:
            following[b.mcc] += 1
    return following


def spending_profile(payments, account):
    mine = [p for p in payments if p.account == account and p.kind == "purchase"]
    total = sum(p.amount_usd for p in mine)
    return {
        mcc: sum(p.amount_usd for p in mine if p.mcc == mcc) / total
        for mcc in sorted({p.mcc for p in mine})
    }


def what_people_send_money_for(payments, home, since):
    words = Counter()
    for p in payments:
        if p.kind == "transfer" and p.memo and p.home_country == home and p.ts >= since:
            words.update(w for w in p.memo.lower().split() if len(w) > 3 and w.isalpha())
    return top(words, 25)


def spend_concentration(payments, start, end):
    spend = defaultdict(float)
    for p in payments:
        if p.kind == "purchase" and p.status == "approved" and start <= p.ts < end:
            spend[p.account] += p.amount_usd
    ranked = sorted(spend.values(), reverse=True)
    return [(pct, sum(ranked[: len(ranked) * pct // 100]) / sum(ranked)) for pct in (1, 10, 50)]

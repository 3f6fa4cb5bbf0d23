"""Growth, retention and experiments."""

import hashlib
import itertools as it
import statistics as st
from collections import Counter, defaultdict
from datetime import timedelta


def cohort_retention(table, channel):
    months = defaultdict(set)
    for ev in table:
        if ev.channel == channel and ev.status == "approved":
            months[ev.account].add(ev.ts.month)
    triangle = defaultdict(Counter)
    for active in months.values():
        first = min(active)
        for m in active:
            triangle[first][m - first] += 1
    return {cohort: dict(sorted(row.items())) for cohort, row in sorted(triangle.items())}


def activation_funnel(table, steps, since):
    """How many accounts did these kinds of thing, in this order?"""
    progress = {}
    for ev in table:
        if ev.ts < since or ev.status != "approved":
            continue
        done = progress.get(ev.account, 0)
        if done < len(steps) and ev.kind == steps[done]:
            progress[ev.account] = done + 1
    return [sum(1 for done in progress.values() if done > i) for i in range(len(steps))]


def rfm_segments(table, as_of, recent_days, frequent, big_usd):
    customers = {}
    for ev in table:
        if ev.kind == "purchase" and ev.status == "approved" and ev.ts < as_of:
            c = customers.setdefault(ev.account, {"last": None, "n": 0, "usd": 0.0})
            c["last"] = ev.ts
            c["n"] += 1
            c["usd"] += ev.amount_usd

    def segment(c):
        if as_of - c["last"] > timedelta(days=recent_days):
            return "at risk" if c["usd"] >= big_usd else "lapsed"
        if c["n"] >= frequent:
            return "champion" if c["usd"] >= big_usd else "loyal"
        return "casual"

    return Counter(map(segment, customers.values()))


def arm(experiment, account):
    digest = hashlib.md5(f"{experiment}:{account}".encode()).hexdigest()
    return "treatment" if int(digest[:8], 16) % 2 else "control"


def experiment_readout(table, experiment, since, until):
    spend = defaultdict(float)
    for ev in table:
        if ev.channel == "app" and ev.status == "approved" and since <= ev.ts < until:
            spend[ev.account] += ev.amount_usd
    arms = {"control": [], "treatment": []}
    for account, usd in spend.items():
        arms[arm(experiment, account)].append(usd)
    return {name: (len(v), st.fmean(v), st.stdev(v)) for name, v in arms.items()}


def channel_combinations(table, since, until):
    combos = Counter()
    for _, events in it.groupby(table, key=lambda ev: ev.account):
        used = {ev.channel for ev in events if since <= ev.ts < until}
        if used:
            combos["+".join(sorted(used))] += 1
    return combos.most_common()


def categories_bought_together(table, since, until):
    pairs = Counter()
    purchases = (ev for ev in table if ev.kind == "purchase" and since <= ev.ts < until)
    for _, events in it.groupby(purchases, key=lambda ev: ev.account):
        basket = sorted({ev.mcc for ev in events})
        pairs.update(it.combinations(basket, 2))
    return sorted(pairs.items(), key=lambda kv: (-kv[1], kv[0]))[:30]


def likely_subscriptions(table, min_charges, slack_days):
    charges = defaultdict(list)
    for ev in table:
        if ev.kind == "purchase" and ev.status == "approved" and ev.channel != "pos":
            charges[ev.account, ev.merchant].append(ev.ts.date())
    subscribers = Counter()
    for (_, merchant), dates in charges.items():
        gaps = [(b - a).days for a, b in zip(dates, dates[1:])]
        if len(dates) >= min_charges and all(abs(gap - 30) <= slack_days for gap in gaps):
            subscribers[merchant] += 1
    return sorted(subscribers.items(), key=lambda kv: (-kv[1], kv[0]))[:50]


def cashback_cost(table, rates, monthly_cap):
    cost = defaultdict(float)
    eligible = (
        ev for ev in table if ev.kind == "purchase" and ev.status == "approved" and ev.mcc in rates
    )
    for (_, month), events in it.groupby(eligible, key=lambda ev: (ev.account, ev.ts.month)):
        earned = sum(ev.amount_usd * rates[ev.mcc] for ev in events)
        cost[month] += min(earned, monthly_cap)
    return dict(sorted(cost.items()))


def churn_by_country(table, split, days):
    span = timedelta(days=days)
    before, after = defaultdict(set), set()
    for ev in table:
        if split - span <= ev.ts < split:
            before[ev.home_country].add(ev.account)
        elif split <= ev.ts < split + span:
            after.add(ev.account)
    return {c: (len(who), len(who - after) / len(who)) for c, who in sorted(before.items())}

"""Sanctions and anti-money-laundering."""
import heapq
import re
from collections import Counter, defaultdict
from datetime import timedelta
from itertools import groupby
from operator import attrgetter


def settled_transfer(p):
    return p.kind == "transfer" and p.status == "approved"


def just_under_the_threshold(payments, floor, at_least):
    hits = defaultdict(list)
    for p in payments:
        if p.kind in ("deposit", "withdrawal", "transfer") and floor <= p.amount < 10000:
            hits[p.account].append(p.amount)
    cases = [(a, len(xs), sum(xs)) for a, xs in hits.items() if len(xs) >= at_least]
    return heapq.nsmallest(100, cases, key=lambda c: (-c[1], -c[2], c[0]))


def watchlist_exposure(payments, watchlist):
    watched = set(watchlist)
    report = {a: {"sent": 0.0, "received": 0.0} for a in watchlist}
    for p in filter(settled_transfer, payments):
        if p.account in watched:
            report[p.account]["sent"] += p.amount_usd
        if p.counterparty in watched:
            report[p.counterparty]["received"] += p.amount_usd
    return report


def follow_the_money(payments, source, hops, since):
    seen = {source}
    frontier = {source}
    reached = {}
    for hop in range(1, hops + 1):
        frontier = {
            p.counterparty
            for p in payments
            if p.account in frontier and settled_transfer(p) and p.ts >= since
        } - seen
        if not frontier:
            break
        seen |= frontier
        reached[hop] = len(frontier)
    return reached


def memo_screening(payments, terms, since):
    pattern = re.compile(r"\b(" + "|".join(terms) + r")\b", re.IGNORECASE)
    alerts = Counter()
    for p in payments:
        if p.ts >= since and p.memo:
            match = pattern.search(p.memo)
            if match:
                alerts[(match.group(1).lower(), p.home_country)] += 1
    return alerts


def quick_in_and_out(payments, hours):
    found = []
    for account, history in groupby(payments, key=attrgetter("account")):
        deposit = None
        count = 0
        for p in history:
            if p.status != "approved":
                continue
            if p.kind == "deposit":
                deposit = p
            elif p.kind in {"transfer", "withdrawal"} and deposit is not None:
                if (
                    p.ts - deposit.ts <= timedelta(hours=hours)
                    and p.amount_usd >= 0.8 * deposit.amount_usd
                ):
                    count += 1
        if count:
            found.append((account, count))
    found.sort(key=lambda x: (-x[1], x[0]))
    return found[:50]


def collection_accounts(payments, since):
    senders = defaultdict(set)
    for p in payments:
        if settled_transfer(p) and p.ts >= since:
            senders[p.counterparty].add(p.account)
    top = heapq.nlargest(30, senders, key=lambda a: (len(senders[a]), -a))
    return [(a, len(senders[a])) for a in top]


def round_trips(payments, start, end, min_usd):
    edges = Counter()
    for p in payments:
        if settled_transfer(p) and start <= p.ts < end and p.amount_usd >= min_usd:
            edges[p.account, p.counterparty] += 1
    pairs = [(a, b, n + edges[b, a]) for (a, b), n in edges.items() if a < b and (b, a) in edges]
    return sorted(pairs, key=lambda t: (-t[2], t[0], t[1]))[:40]


def who_paid_this_account(payments, account, since):
    cents = Counter()
    for p in payments:
        if p.counterparty == account and p.status == "approved" and p.ts >= since:
            cents[p.account] += round(p.amount_usd * 100)
    return [(a, c / 100) for a, c in sorted(cents.items(), key=lambda x: (-x[1], x[0]))[:25]]


def accounts_on_the_same_devices(payments, account):
    devices = {p.device for p in payments if p.account == account and p.device}
    shared = defaultdict(set)
    for p in payments:
        if p.device in devices and p.account != account:
            shared[p.account].add(p.device)
    return sorted(((a, len(d)) for a, d in shared.items()), key=lambda x: (-x[1], x[0]))[:50]


class Customer:
    RISKY_MCC = {4829, 6051, 7995}

    def __init__(self):
        self.points = 0
        self.countries = set()

    def observe(self, p):
        self.countries.add(p.country)
        if p.mcc in self.RISKY_MCC:
            self.points += 3
        if p.channel == "atm" and p.amount_usd > 1000:
            self.points += 5
        if p.decline_reason == "suspected_fraud":
            self.points += 8

    def tier(self):
        score = self.points + 4 * (len(self.countries) - 1)
        return "high" if score >= 40 else "medium" if score >= 15 else "low"


def due_diligence_tiers(payments, since):
    customers = defaultdict(Customer)
    for p in payments:
        if p.ts >= since:
            customers[p.account].observe(p)
    return Counter(c.tier() for c in customers.values())


def transfer_rings(payments, min_usd, since):
    """How many connected groups of each size the large transfers make."""
    parent = {}

    def find(a):
        parent.setdefault(a, a)
        while parent[a] != a:
            parent[a] = parent[parent[a]]
            a = parent[a]
        return a

    for p in payments:
        if settled_transfer(p) and p.amount_usd >= min_usd and p.ts >= since:
            a, b = find(p.account), find(p.counterparty)
            parent[max(a, b)] = min(a, b)
    sizes = Counter(find(a) for a in list(parent))
    return sorted(Counter(sizes.values()).items())

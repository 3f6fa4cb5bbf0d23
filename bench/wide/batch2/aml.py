"""Jobs of the anti-money-laundering and compliance teams."""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import timedelta

INVOICE = re.compile(r"INV-(\d+)")
CONTACT_PATTERNS = {
    "email": re.compile(r"[\w.]+@[\w.]+"),
    "url": re.compile(r"https?://|www\."),
    "invoice": INVOICE,
}


@dataclass
class Flow:
    received: float = 0.0
    sent: float = 0.0
    legs: int = 0


def daily_cash_reports(rows, since, until, limit):
    cash = defaultdict(float)
    for r in rows:
        if r.channel == "atm" and r.status == "approved" and since <= r.ts < until:
            cash[r.account, r.ts.date().isoformat()] += r.amount_usd
    over = [(acct, day, round(usd, 2)) for (acct, day), usd in cash.items() if usd > limit]
    over.sort(key=lambda row: (-row[2], row[0], row[1]))
    return over[:2000]


def conduit_accounts(rows, since, tolerance):
    flows = defaultdict(Flow)
    for r in rows:
        if r.kind != "transfer" or r.status != "approved" or r.ts < since:
            continue
        flows[r.account].sent += r.amount_usd
        flows[r.account].legs += 1
        flows[r.counterparty].received += r.amount_usd
        flows[r.counterparty].legs += 1
    found = [
        (account, f)
        for account, f in flows.items()
        if f.legs >= 6 and abs(f.received - f.sent) < tolerance * f.received
    ]
    return sorted(found, key=lambda item: (-item[1].legs, item[0]))[:250]


def upstream_of_account(rows, account, hops, min_usd):
    """How many accounts feed this one, at each distance."""
    seen = {account}
    frontier = {account}
    sizes = {}
    for hop in range(1, hops + 1):
        frontier = {
            r.account for r in rows if r.counterparty in frontier and r.amount_usd >= min_usd
        } - seen
        seen |= frontier
        sizes[hop] = len(frontier)
    return sizes


def two_way_pairs(rows, min_usd):
    edges = Counter()
    for r in rows:
        if r.counterparty is not None and r.amount_usd >= min_usd:
            edges[r.account, r.counterparty] += 1
    pairs = [(a, b, n, edges[b, a]) for (a, b), n in edges.items() if a < b and (b, a) in edges]
    pairs.sort(key=lambda p: (-p[2] - p[3], p[0], p[1]))
    return pairs[:100]


def watchword_summary(rows, words, since):
    out = {}
    for r in rows:
        if not r.memo or r.ts < since:
            continue
        text = r.memo.lower()
        for word in words:
            if word in text:
                count, usd = out.get(word, (0, 0))
                out[word] = count + 1, usd + r.amount_usd
    return out


def identifiers_in_memos(rows, since, until):
    found = Counter()
    for r in rows:
        if r.memo is not None and since <= r.ts < until:
            found.update(name for name, rx in CONTACT_PATTERNS.items() if rx.search(r.memo))
    return {name: found[name] for name in CONTACT_PATTERNS}


def invoices_paid_by_many(rows, min_usd):
    payers = defaultdict(set)
    for r in rows:
        if r.kind == "transfer" and r.amount_usd >= min_usd:
            match = INVOICE.search(r.memo or "")
            if match:
                payers[match.group(1)].add(r.account)
    counts = [(number, len(who)) for number, who in payers.items()]
    return sorted(counts, key=lambda c: (-c[1], c[0]))[:50]


def woken_accounts(rows, quiet_days, min_usd):
    alerts = []
    account = previous = None
    for r in rows:
        if r.account == account and r.kind == "transfer" and r.amount_usd >= min_usd:
            gap = r.ts - previous
            if gap >= timedelta(days=quiet_days):
                alerts.append({"usd": r.amount_usd, "txn": r.txn_id, "days": gap.days})
        account, previous = r.account, r.ts
    alerts.sort(key=lambda a: (-a["usd"], a["txn"]))
    return alerts[:500]


def watchlist_activity(rows, accounts, since, until):
    watched = set(accounts)
    return [
        (r.txn_id, r.ts, r.account, r.counterparty, r.amount, r.currency, r.memo)
        for r in rows
        if (r.account in watched or r.counterparty in watched) and since <= r.ts < until
    ]


def largest_senders_to(rows, account, since):
    cents = Counter()
    for r in rows:
        if r.counterparty == account and r.status == "approved" and r.ts >= since:
            cents[r.account] += round(r.amount_usd * 100)
    ranked = sorted(cents.items(), key=lambda kv: (-kv[1], kv[0]))
    return [(sender, total / 100) for sender, total in ranked[:40]]

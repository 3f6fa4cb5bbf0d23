"""Anti-money-laundering: monitoring scenarios and case work."""

import collections
import re
from typing import NamedTuple


def is_settled_transfer(t):
    return t.kind == "transfer" and t.status == "approved"


def just_under_threshold(txns, threshold, margin, min_count):
    """Repeated cash or transfers a little below the reporting threshold."""
    near = collections.defaultdict(list)
    for t in txns:
        if t.kind in ("deposit", "withdrawal", "transfer") and t.status == "approved":
            if threshold - margin <= t.amount < threshold:
                near[t.account].append(t)
    cases = [
        (account, len(ts), len({t.ts.date() for t in ts}), sum(t.amount for t in ts))
        for account, ts in near.items()
        if len(ts) >= min_count
    ]
    cases.sort(key=lambda c: (-c[1], -c[3], c[0]))
    return cases[:100]


def follow_the_money(txns, source, hops, min_usd):
    """How many new accounts the money reaches at each hop, and how much goes to them."""
    seen = {source}
    frontier = {source}
    report = []
    for hop in range(1, hops + 1):
        reached = set()
        usd = 0.0
        for t in txns:
            if t.account in frontier and is_settled_transfer(t) and t.amount_usd >= min_usd:
                if t.counterparty not in seen:
                    reached.add(t.counterparty)
                    usd += t.amount_usd
        if not reached:
            break
        report.append((hop, len(reached), round(usd, 2)))
        seen |= reached
        frontier = reached
    return report


class Relationship(NamedTuple):
    other: int
    sent: float
    received: float


def counterparty_sheet(txns, subject):
    sent = collections.Counter()
    received = collections.Counter()
    for t in filter(is_settled_transfer, txns):
        if t.account == subject:
            sent[t.counterparty] += t.amount_usd
        elif t.counterparty == subject:
            received[t.account] += t.amount_usd
    sheet = [Relationship(a, sent[a], received[a]) for a in sent.keys() | received.keys()]
    return sorted(sheet, key=lambda r: (-round(r.sent + r.received, 2), r.other))[:40]


def pass_through_accounts(txns, start, end, min_usd):
    # mules: nearly everything that comes in goes straight out again
    money_in = collections.defaultdict(int)
    money_out = collections.defaultdict(int)
    for t in txns:
        if t.status != "approved" or not (start <= t.ts < end):
            continue
        cents = round(t.amount_usd * 100)
        if t.kind == "transfer":
            money_in[t.counterparty] += cents
            money_out[t.account] += cents
        elif t.kind == "withdrawal":
            money_out[t.account] += cents
    mules = []
    for account, came in money_in.items():
        went = money_out.get(account, 0)
        if came >= min_usd * 100 and 0.9 <= went / came <= 1.1:
            mules.append((account, came / 100, went / 100))
    return sorted(mules, key=lambda m: (-m[1], m[0]))[:50]


def memo_watchwords(txns, words, since):
    pattern = re.compile(r"\b(" + "|".join(map(re.escape, words)) + r")\b", re.IGNORECASE)
    hits = collections.Counter()
    usd = collections.Counter()
    for t in txns:
        if t.memo and t.ts >= since:
            for word in {w.lower() for w in pattern.findall(t.memo)}:
                hits[word] += 1
                usd[word] += t.amount_usd
    return {word: (hits[word], usd[word]) for word in hits}


def watchlist_exposure(txns, watchlist, since):
    exposure = {}
    for t in txns:
        if t.counterparty in watchlist and t.ts >= since:
            entry = exposure.setdefault(t.counterparty, {"senders": set(), "usd": 0, "last": t.ts})
            entry["senders"].add(t.account)
            entry["usd"] += t.amount_usd
            entry["last"] = max(entry["last"], t.ts)
    return {a: (len(e["senders"]), e["usd"], e["last"]) for a, e in exposure.items()}


def round_trips(txns, start, end, min_usd):
    """Pairs of accounts that send money to each other."""
    flows = {}
    for t in txns:
        if is_settled_transfer(t) and start <= t.ts < end and t.amount_usd >= min_usd:
            edge = (t.account, t.counterparty)
            flows[edge] = flows.get(edge, 0) + t.amount_usd
    pairs = []
    for (a, b), there in flows.items():
        if a < b and (b, a) in flows:
            pairs.append((a, b, round(there, 2), round(flows[b, a], 2)))
    pairs.sort(key=lambda p: (-min(p[2], p[3]), p[0], p[1]))
    return pairs[:50]


def funnel_accounts(txns, since, top):
    senders = collections.defaultdict(set)
    origins = collections.defaultdict(set)
    for t in txns:
        if t.ts >= since and is_settled_transfer(t):
            senders[t.counterparty].add(t.account)
            origins[t.counterparty].add(t.home_country)
    best = sorted(senders, key=lambda a: (-len(senders[a]), a))[:top]
    return [(a, len(senders[a]), "/".join(sorted(origins[a]))) for a in best]


class DisjointSets:
    def __init__(self):
        self.parent = {}

    def find(self, x):
        self.parent.setdefault(x, x)
        while self.parent[x] != x:
            self.parent[x] = self.parent[self.parent[x]]
            x = self.parent[x]
        return x

    def union(self, a, b):
        a, b = self.find(a), self.find(b)
        if a != b:
            self.parent[max(a, b)] = min(a, b)


def large_transfer_networks(txns, min_usd):
    """The biggest groups of accounts tied together by large transfers."""
    groups = DisjointSets()
    for t in txns:
        if is_settled_transfer(t) and t.amount_usd >= min_usd:
            groups.union(t.account, t.counterparty)
    sizes = collections.Counter(groups.find(a) for a in list(groups.parent))
    return sorted(sizes.items(), key=lambda s: (-s[1], s[0]))[:20]

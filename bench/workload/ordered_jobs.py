"""Jobs whose state needs the records in order, or that have one odd operation."""

import random
from collections import defaultdict
from types import SimpleNamespace


class Running:
    def __init__(self):
        self.n, self.mean, self.m2 = 0, 0.0, 0.0

    def push(self, x):
        self.n += 1
        step = x - self.mean
        self.mean += step / self.n
        self.m2 += step * (x - self.mean)


def variance(txns):
    n, mean, m2 = 0, 0.0, 0.0
    for t in txns:
        n += 1
        step = t.amount_usd - mean
        mean += step / n
        m2 += step * (t.amount_usd - mean)
    return n, mean, m2


def variance_of_declines(txns):
    running = Running()
    for t in txns:
        if t.declined:
            running.push(t.amount_usd)
    return vars(running)


def variance_by_channel(txns):
    stats = defaultdict(Running)
    for t in txns:
        stats[t.channel].push(t.amount_usd)
    return {key: vars(s) for key, s in stats.items()}


def variances_by_channel(txns):
    stats = defaultdict(Running)
    for t in txns:
        stats[t.channel, "amount"].push(t.amount_usd)
        stats[t.channel, "mcc"].push(t.mcc)
    return {key: vars(s) for key, s in stats.items()}


def variances_in_a_list(txns):
    slot = {"web": 0, "app": 2, "pos": 4, "atm": 6}
    stats = [Running() for _ in range(8)]
    for t in txns:
        i = slot[t.channel]
        stats[i].push(t.amount_usd)
        stats[i + 1].push(t.lat)
    return [vars(s) for s in stats]


def smoothed_by_country(txns):
    level, jumps = {}, 0
    for t in txns:
        before = level.get(t.country, t.amount_usd)
        jumps += t.amount_usd > 20 * before
        level[t.country] = 0.999 * before + 0.001 * t.amount_usd
    return level, jumps


def budgets_by_category(txns):
    left, refused = defaultdict(lambda: 1e6), []
    for t in txns:
        if t.amount_usd <= left[t.mcc]:
            left[t.mcc] -= t.amount_usd
        elif t.amount_usd > 3000:
            refused.append(t.txn_id)
    return dict(left), refused


def transfers(txns):
    balance = [0.0] * 64
    for t in txns:
        a, b = t.mcc % 64, t.txn_id % 64
        if balance[a] >= balance[b]:
            balance[a] -= t.amount_usd
            balance[b] += t.amount_usd
    return balance


def chained_digest(txns):
    digest = 0
    for t in txns:
        digest = (digest * digest + t.amount_cents) % 1_000_000_007
    return digest


def linked_accounts(txns):
    parent = {}

    def find(a):
        while parent.setdefault(a, a) != a:
            parent[a] = a = parent[parent[a]]
        return a

    for t in txns:
        if t.amount_usd > 100:
            parent[find(t.account)] = find(t.counterparty)
    return len(parent), sum(a == b for a, b in parent.items())


def rare_big_int(txns):
    counts = {}
    for t in txns:
        if t.amount_usd > 50:
            counts[t.mcc] = counts.get(t.mcc, 0) + 1
        if t.txn_id % 3000 == 7:
            counts[-1] = counts.get(-1, 0) + (t.mcc + 3) ** 70 % 11
    return counts


def rare_big_int_with_carry(txns):
    falls, seen, current = 0, {}, None
    for t in txns:
        if t.account != current:
            current, seen = t.account, {}
        if seen.get(t.txn_id % 5000, 0.0) > t.amount_usd:
            falls += 1
        seen[t.txn_id % 5000] = t.amount_usd
        if t.txn_id % 300 == 7:
            falls += (t.mcc + 3) ** 70 % 11
    return falls


def gcd(a, b):
    return a if b == 0 else gcd(b, a % b)


def rare_recursion(txns):
    counts = {}
    for t in txns:
        if t.amount_usd > 50:
            counts[t.mcc] = counts.get(t.mcc, 0) + 1
        if t.txn_id % 100_000 == 7:
            counts[-1] = counts.get(-1, 0) + gcd(t.mcc, 12)
    return counts


class Tally(dict):
    def __missing__(self, key):
        return 0


def subclass_of_dict(txns):
    counts = Tally()
    for t in txns:
        if t.amount_usd > 10:
            counts[t.mcc] += 1
    return dict(counts)


def subclass_for_few(txns):
    counts = Tally()
    for t in txns:
        if t.amount_usd > 150:
            counts[t.mcc] += 1
    return dict(counts)


def subclass_for_all(txns):
    counts = Tally()
    for t in txns:
        counts[t.mcc] += 1
    return dict(counts)


def namespace(txns):
    totals = SimpleNamespace(n=0)
    for t in txns:
        if t.amount_usd > 50:
            totals.n += 1
    return totals.n


def reservoir(txns):
    rng, sample = random.Random(1), []
    for i, t in enumerate(txns):
        if i < 100:
            sample.append(t.txn_id)
        elif (j := rng.randrange(i + 1)) < 100:
            sample[j] = t.txn_id
    return sample

"""Looking into one account."""

import statistics
from collections import Counter, defaultdict, deque, namedtuple
from datetime import timedelta
from itertools import islice

Line = namedtuple("Line", "when txn_id text usd balance")


def account_summary(table, account):
    txns = [t for t in table if t.account == account]
    if not txns:
        return None
    return {
        "transactions": len(txns),
        "first_seen": txns[0].ts,
        "last_seen": txns[-1].ts,
        "total_usd": sum(t.amount_usd for t in txns),
        "median_usd": statistics.median(t.amount_usd for t in txns),
        "cards": len({t.card for t in txns}),
        "declines": sum(t.status == "declined" for t in txns),
    }


def account_statement(table, account, since):
    balance = 0.0
    lines = []
    for t in table:
        if t.account > account:
            break
        if t.account < account or t.status != "approved":
            continue
        usd = t.amount_usd if t.kind in ("deposit", "refund") else -t.amount_usd
        balance += usd
        if t.ts >= since:
            lines.append(Line(t.ts, t.txn_id, t.descriptor[:22], usd, round(balance, 2)))
    return lines


def account_hourly_timeline(table, account, since, until):
    hours = defaultdict(lambda: [0, 0, 0.0])
    for t in table:
        if t.account == account and since <= t.ts < until:
            slot = hours[t.ts.replace(minute=0, second=0, microsecond=0)]
            slot[0] += 1
            slot[1] += t.status == "declined"
            slot[2] += t.amount_usd
    return sorted(hours.items())


class CardStats:
    def __init__(self):
        self.count = 0
        self.risky = 0
        self.usd = 0.0
        self.countries = set()

    def add(self, t, cutoff):
        self.count += 1
        self.usd += t.amount_usd
        self.countries.add(t.country)
        if (t.risk_score or 0) > cutoff:
            self.risky += 1


def account_cards(table, account, cutoff):
    cards = defaultdict(CardStats)
    for t in table:
        if t.account == account:
            cards[t.card].add(t, cutoff)
    return [(card, s.count, s.risky, s.usd, len(s.countries)) for card, s in sorted(cards.items())]


def who_paid_account(table, account, since):
    paid = Counter()
    times = Counter()
    for t in table:
        if t.counterparty == account and t.status == "approved" and t.ts >= since:
            paid[t.account] += t.amount_usd
            times[t.account] += 1
    top = sorted(paid, key=lambda a: (-round(paid[a], 2), a))[:50]
    return [(a, times[a], round(paid[a], 2)) for a in top]


def account_peak_burst(table, account, minutes):
    """The busiest stretch of the given length: how many, and when it ended."""
    span = timedelta(minutes=minutes)
    window = deque()
    peak, peak_at = 0, None
    for t in table:
        if t.account != account:
            continue
        window.append(t.ts)
        while t.ts - window[0] > span:
            window.popleft()
        if len(window) > peak:
            peak, peak_at = len(window), t.ts
    return peak, peak_at


def account_new_devices(table, account, since):
    known = set()
    new = {}
    for t in table:
        if t.account != account or not t.device:
            continue
        if t.ts < since:
            known.add(t.device)
        elif t.device not in known:
            new.setdefault(t.device, (t.ts, t.ip))
    return list(islice(new.items(), 100))


def account_latest_declines(table, account, before, n):
    latest = deque(maxlen=n)
    for t in table:
        if t.account == account and t.status == "declined" and t.ts < before:
            latest.append((t.ts, t.card, t.amount, t.currency, t.decline_reason, t.descriptor))
    return list(reversed(latest))


def account_against_peers(table, account, since):
    mine, everyone = Counter(), Counter()
    for t in table:
        if t.kind == "purchase" and t.ts >= since:
            bucket = mine if t.account == account else everyone
            bucket[t.mcc] += t.amount_usd
    my_total, their_total = sum(mine.values()), sum(everyone.values())
    return {mcc: (usd / my_total, everyone[mcc] / their_total) for mcc, usd in mine.items()}

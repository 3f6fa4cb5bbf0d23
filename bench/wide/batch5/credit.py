"""Credit risk: single applications, and the whole book."""

import bisect
import itertools
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass

INFLOWS = ("deposit", "refund")


def applicant_cash_flow(payments, account):
    months = {}
    for p in payments:
        if p.account == account and p.status == "approved":
            money_in, money_out = months.get(p.ts.month, (0.0, 0.0))
            if p.kind in INFLOWS:
                money_in += p.amount_usd
            else:
                money_out += p.amount_usd
            months[p.ts.month] = (money_in, money_out)
    return [(month, i, o, i - o) for month, (i, o) in sorted(months.items())]


@dataclass
class Scorecard:
    payments: int = 0
    bounced: int = 0
    gambling: int = 0
    deposits: int = 0

    def add(self, p):
        self.payments += 1
        if p.decline_reason == "insufficient_funds":
            self.bounced += 1
        if p.mcc == 7995:
            self.gambling += 1
        if p.kind == "deposit":
            self.deposits += 1

    @property
    def score(self):
        raw = 620 + 2 * min(self.payments, 50) + 15 * min(self.deposits, 6)
        return max(300, raw - 40 * self.bounced - 20 * self.gambling)


def score_applicants(payments, applicants, since):
    cards = defaultdict(Scorecard)
    for p in payments:
        if p.account in applicants and p.ts >= since:
            cards[p.account].add(p)
    return {account: card.score for account, card in cards.items()}


def book_by_grade(payments, since, cutoffs):
    cards = defaultdict(Scorecard)
    for p in payments:
        if p.ts >= since:
            cards[p.account].add(p)
    return Counter("EDCBA"[bisect.bisect_right(cutoffs, c.score)] for c in cards.values())


def lowest_balance(payments, account, opening_usd):
    """Replay an account: how far does it go into the red, and when?"""
    balance = low = opening_usd * 100
    low_at = None
    for p in payments:
        if p.account != account or p.status != "approved":
            continue
        cents = round(p.amount_usd * 100)
        balance += cents if p.kind in INFLOWS else -cents
        if balance < low:
            low, low_at = balance, p.ts
    return low / 100, low_at, balance / 100


def rising_distress(payments, month, min_bounces):
    this_month = Counter()
    last_month = Counter()
    for p in payments:
        if p.decline_reason in ["insufficient_funds", "limit_exceeded"]:
            if p.ts.month == month:
                this_month[p.account] += 1
            elif p.ts.month == month - 1:
                last_month[p.account] += 1
    worse = [
        (account, last_month[account], n)
        for account, n in this_month.items()
        if n >= min_bounces and n >= 2 * last_month[account]
    ]
    return sorted(worse, key=lambda w: (w[1] - w[2], w[0]))[:100]


def spend_volatility(payments, home_country, min_purchases):
    """Customers by the coefficient of variation of their purchases, in steps of a quarter."""
    histogram = Counter()
    local = (p for p in payments if p.home_country == home_country)
    for account, rows in itertools.groupby(local, key=lambda p: p.account):
        amounts = [p.amount_usd for p in rows if p.kind == "purchase" and p.status == "approved"]
        if len(amounts) < min_purchases:
            continue
        cv = statistics.stdev(amounts) / statistics.mean(amounts)
        histogram[min(int(cv * 4), 12) / 4] += 1
    return sorted(histogram.items())


def merchant_reserve_candidates(payments, since, min_sales):
    sales = defaultdict(float)
    count = defaultdict(int)
    lost = defaultdict(float)
    for p in payments:
        if p.merchant is None or p.ts < since or p.status == "declined":
            continue
        if p.kind == "purchase":
            sales[p.merchant] += p.amount_usd
            count[p.merchant] += 1
        if p.kind == "refund" or p.status == "reversed" or p.is_fraud:
            lost[p.merchant] += p.amount_usd
    ratios = [(m, sales[m], lost[m] / sales[m]) for m in sales if count[m] >= min_sales]
    ratios.sort(key=lambda r: (-r[2], r[0]))
    return ratios[:30]

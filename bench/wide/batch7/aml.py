"""Transaction monitoring for compliance."""

import collections
import datetime as dt
import itertools
import math

from wide.batch7 import constants, frames, models, predicates, util, windows

REPORTING_THRESHOLD = 10000


def _just_under(txn):
    return 0.9 * REPORTING_THRESHOLD <= float(txn.amount) < REPORTING_THRESHOLD


def _peak_near_threshold(txns, days):
    window = windows.SlidingWindow(dt.timedelta(days=days))
    peak = 0
    for txn in txns:
        window.add(txn.ts)
        if len(window) > peak:
            peak = len(window)
    return peak


def structuring(txns, days):
    """Accounts with the most payments just under the threshold within `days`."""
    suspect = filter(_just_under, txns)
    peaks = ((acct, _peak_near_threshold(rows, days)) for acct, rows in frames.by_account(suspect))
    return frames.top_pairs(peaks, constants.REVIEW_LIMIT)


def daily_cash_reports(txns, since, limit_usd):
    """For each day, the number of accounts whose cash in and out reached the limit."""
    due = collections.Counter()
    cash = (
        t for t in txns if predicates.is_cash(t) and predicates.is_approved(t) and t.ts >= since
    )
    for (_, day), group in itertools.groupby(cash, key=lambda t: (t.account, t.ts.date())):
        if sum(util.cents(t.amount_usd) for t in group) >= limit_usd * 100:
            due[day.isoformat()] += 1
    return sorted(due.items())


def pass_through_accounts(txns, since, min_usd):
    """Nearly everything that comes in goes out again."""
    money_in = collections.defaultdict(int)
    money_out = collections.defaultdict(int)
    for txn in txns:
        if txn.ts < since or not predicates.is_approved(txn):
            continue
        amt = util.cents(txn.amount_usd)
        if txn.kind == "transfer":
            money_out[txn.account] += amt
            money_in[txn.counterparty] += amt
        elif txn.kind == "withdrawal":
            money_out[txn.account] += amt

    flagged = []
    for acct, got in money_in.items():
        sent = money_out.get(acct, 0)
        if got >= min_usd * 100 and abs(got - sent) * 10 <= got:
            flagged.append((acct, got / 100, sent / 100))
    flagged.sort(key=lambda row: (-row[1], row[0]))
    return flagged[: constants.REVIEW_LIMIT]


def funnel_accounts(txns, since, min_senders):
    inflows = collections.defaultdict(models.Inflow)
    for txn in txns:
        if predicates.is_settled_transfer(txn) and txn.ts >= since:
            inflow = inflows[txn.counterparty]
            inflow.cents += util.cents(txn.amount_usd)
            inflow.senders.add(txn.account)
    fan_in = {a: len(i.senders) for a, i in inflows.items() if len(i.senders) >= min_senders}
    return [(acct, n, inflows[acct].cents / 100) for acct, n in frames.top_items(fan_in, 20)]


def benford_test(txns, kind):
    """Rows of (first digit, count, share, the share that Benford's law expects)."""
    digits = collections.Counter()
    for txn in txns:
        if txn.kind == kind and txn.amount >= 1:
            digits[int(str(txn.amount)[0])] += 1
    total = sum(digits.values())
    return [(d, n, n / total, math.log10(1 + 1 / d)) for d, n in sorted(digits.items())]


def listed_party_exposure(txns, listed):
    """What the accounts on a list sent and received by transfer."""
    listed = set(listed)
    exposure = {}
    for txn in txns:
        if not predicates.is_settled_transfer(txn):
            continue
        for party, side in ((txn.account, "sent"), (txn.counterparty, "received")):
            if party in listed:
                n, usd = exposure.get((party, side), (0, 0.0))
                exposure[party, side] = (n + 1, usd + txn.amount_usd)
    return [key + value for key, value in sorted(exposure.items())]

"""
Transaction monitoring scenarios.

Thresholds are parameters because the MLRO reviews them each quarter. Keep the logic easy to
follow: auditors read this file.
"""

import datetime
import hashlib
import re
from collections import Counter, defaultdict

from wide.batch8 import common, textnorm
from wide.batch8.windows import SlidingWindow, by_account

MAX_ALERTS = 100


def structuring_alerts(payments, since, floor_amount, min_count):
    """TM-01. Repeated payments just below the reporting threshold."""
    near_misses = {}
    for payment in payments:
        if payment.ts < since or payment.status != common.APPROVED:
            continue
        if payment.kind not in ("deposit", "withdrawal", "transfer"):
            continue
        if floor_amount <= payment.amount < common.REPORTING_THRESHOLD:
            near_misses.setdefault(payment.account, []).append(payment)

    alerts = []
    for account, found in near_misses.items():
        if len(found) >= min_count:
            alerts.append(
                {
                    "account": account,
                    "count": len(found),
                    "first": found[0].ts,
                    "last": found[-1].ts,
                }
            )
    alerts.sort(key=lambda alert: (-alert["count"], alert["account"]))
    return alerts[:MAX_ALERTS]


def cash_reports_due(payments, month, threshold_usd):
    """TM-02. Cash in and cash out are each aggregated over an account's business day."""
    daily_cents = defaultdict(int)
    for payment in common.in_month(payments, month):
        if payment.kind in common.CASH_KINDS and payment.status == common.APPROVED:
            daily_cents[
                (payment.account, payment.ts.strftime("%Y-%m-%d"), payment.kind)
            ] += common.cents(payment)
    due = {key: total for key, total in daily_cents.items() if total > threshold_usd * 100}
    return [key + (total / 100,) for key, total in common.ranked(due, MAX_ALERTS)]


def rapid_movement_of_funds(payments, since, hours):
    """TM-05. Transfers that move on most of the cash just deposited, by home country."""
    alerts = Counter()
    for _account, history in by_account(payments):
        deposits = SlidingWindow(datetime.timedelta(hours=hours))
        for payment in history:
            if payment.status != common.APPROVED or payment.ts < since:
                continue
            if payment.kind == "deposit":
                deposits.add(payment.ts, common.cents(payment))
            elif payment.kind == "transfer":
                deposits.expire(payment.ts)
                if deposits.total >= 100_00 and 10 * common.cents(payment) >= 8 * deposits.total:
                    alerts[payment.home_country] += 1
    return dict(alerts)


def funnel_accounts(payments, since, min_senders):
    """TM-06. Accounts that collect from many senders and send on at least half."""
    senders = defaultdict(set)
    received = defaultdict(int)
    sent = defaultdict(int)
    for payment in payments:
        if common.is_settled_transfer(payment) and payment.ts >= since:
            senders[payment.counterparty].add(payment.account)
            received[payment.counterparty] += common.cents(payment)
            sent[payment.account] += common.cents(payment)

    alerts = []
    for account in senders:
        if len(senders[account]) >= min_senders and 2 * sent[account] >= received[account]:
            alerts.append(
                (account, len(senders[account]), received[account] / 100, sent[account] / 100)
            )
    return sorted(alerts, key=lambda alert: (-alert[1], alert[0]))[:MAX_ALERTS]


def dormant_reactivations(payments, since, dormant_days):
    """TM-09. Activity after a long silence, by kind of payment."""
    summary = {}
    previous_account = None
    previous_ts = None
    for payment in payments:
        if payment.account == previous_account and payment.ts >= since:
            if (payment.ts - previous_ts).days >= dormant_days:
                count, total = summary.get(payment.kind, (0, 0.0))
                summary[payment.kind] = (count + 1, total + payment.amount_usd)
        previous_account = payment.account
        previous_ts = payment.ts
    return summary


def memo_screening(payments, since, terms):
    """Hits and value for each watch term. Whole words only."""
    hits = {term: [0, 0.0] for term in terms}
    for payment in payments:
        if payment.memo is None or payment.ts < since:
            continue
        for word in set(textnorm.words(payment.memo)):
            if word in hits:
                hits[word][0] += 1
                hits[word][1] += payment.amount_usd
    return {term: found for term, found in hits.items() if found[0] > 0}


def personal_data_in_memos(payments, since):
    """For the privacy office: how many memos need to be redacted."""
    found = dict.fromkeys(textnorm.PII, 0)
    for payment in payments:
        if payment.memo and payment.ts >= since:
            for label, pattern in textnorm.PII.items():
                if pattern.search(payment.memo):
                    found[label] += 1
    return found


def watchlist_exposure(payments, watchlist, since):
    """Money sent and received by listed accounts."""
    listed = set(watchlist)
    exposure = defaultdict(float)
    for payment in payments:
        if not common.is_settled_transfer(payment) or payment.ts < since:
            continue
        if payment.account in listed:
            exposure[(payment.account, "sent")] += payment.amount_usd
        if payment.counterparty in listed:
            exposure[(payment.counterparty, "received")] += payment.amount_usd
    return dict(exposure)


def audit_sample(payments, month, salt, min_usd):
    """A sample that the auditors can reproduce: the 40 lowest hashes."""
    sample = []
    for payment in common.in_month(payments, month):
        if payment.status == common.APPROVED and payment.amount_usd >= min_usd:
            digest = hashlib.sha256("{}:{}".format(salt, payment.txn_id).encode()).hexdigest()
            sample.append((digest, payment.txn_id, payment.account, payment.amount_usd))
            if len(sample) > 1000:
                sample.sort()
                del sample[40:]
    return [line[1:] for line in sorted(sample)[:40]]


def invoices_paid_twice(payments, since):
    """Invoice numbers quoted in more than one transfer, a sign of invoice redirection."""
    paid = defaultdict(list)
    for payment in payments:
        if common.is_settled_transfer(payment) and payment.memo and payment.ts >= since:
            match = re.search(r"INV-(\d+)", payment.memo, re.IGNORECASE)
            if match:
                paid[match.group(1)].append(payment.counterparty)
    repeated = [
        (number, len(payees), len(set(payees)))
        for number, payees in paid.items()
        if len(payees) > 1
    ]
    return sorted(repeated, key=lambda line: (-line[1], line[0]))[:MAX_ALERTS]

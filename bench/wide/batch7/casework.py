"""Look-ups for investigators and support."""

from collections import Counter, deque
from datetime import timedelta

from wide.batch7 import frames
from wide.batch7.models import Line, Snapshot
from wide.batch7.predicates import is_approved, is_declined, is_sale, is_settled_transfer
from wide.batch7.util import cents, floor_time, month_label, ratio, signed_usd
from wide.batch7.windows import sessions


def account_snapshot(payments, account):
    """The header of a case."""
    rows = frames.for_account(payments, account)
    return Snapshot(
        payments=len(rows),
        declined=sum(map(is_declined, rows)),
        spent_usd=round(sum(p.amount_usd for p in rows if is_sale(p)), 2),
        cards=len({p.card for p in rows}),
        devices=len({p.device for p in rows if p.device}),
        first_seen=rows[0].ts if rows else None,
        last_seen=rows[-1].ts if rows else None,
    )


def latest_activity(payments, account, n):
    latest = deque(maxlen=n)
    for p in payments:
        if p.account == account:
            latest.append(Line.of(p))
        elif p.account > account:
            break
    return list(reversed(latest))


def running_statement(payments, account, since):
    """Lines from `since`, with the balance brought forward. Transfers received are not shown."""
    balance = 0
    lines = []
    for p in frames.for_account(payments, account):
        if not is_approved(p):
            continue
        balance += cents(signed_usd(p))
        if p.ts >= since:
            lines.append((p.ts.date().isoformat(), p.descriptor, signed_usd(p), balance / 100))
    return lines[:200]


def watchlist_review(payments, accounts, since):
    review = {a: {"payments": 0, "usd": 0.0, "top_score": 0.0} for a in accounts}
    for p in payments:
        entry = review.get(p.account)
        if entry is None or p.ts < since:
            continue
        entry["payments"] += 1
        entry["usd"] += p.amount_usd
        entry["top_score"] = max(entry["top_score"], p.risk_score or 0.0)
    return review


def find_disputed_charge(payments, text, about_usd, since):
    """The caller remembers part of the name and roughly the amount."""
    needle = text.upper()
    matches = (
        Line.of(p)
        for p in payments
        if p.ts >= since and abs(p.amount_usd - about_usd) <= 0.5 and needle in p.descriptor
    )
    return sorted(matches, key=lambda line: (line.ts, line.txn_id), reverse=True)[:20]


def case_timeline(payments, account, gap_minutes):
    timeline = []
    for burst in sessions(frames.for_account(payments, account), timedelta(minutes=gap_minutes)):
        timeline.append(
            {
                "start": burst[0].ts,
                "end": burst[-1].ts,
                "attempts": len(burst),
                "countries": "/".join(sorted({p.country for p in burst})),
                "fraud": any(p.is_fraud for p in burst),
            }
        )
    return timeline[-40:]


def merchant_scorecard(payments, merchant):
    months = {}
    for p in payments:
        if p.merchant != merchant:
            continue
        tally = months.setdefault(month_label(p.ts), Counter())
        tally["all"] += 1
        tally[p.kind] += 1
        tally[p.status] += 1
        tally["fraud"] += p.is_fraud
    return {
        month: (
            t["all"],
            ratio(t["approved"], t["all"]),
            ratio(t["refund"], t["purchase"]),
            t["fraud"],
        )
        for month, t in sorted(months.items())
    }


def account_by_hour(payments, account, since):
    """For the incident channel: is this account's traffic still being declined?"""
    attempts, declines = Counter(), Counter()
    for p in payments:
        if p.account == account and p.ts >= since:
            hour = floor_time(p.ts, 60)
            attempts[hour] += 1
            if is_declined(p):
                declines[hour] += 1
    return [(hour, attempts[hour], declines[hour]) for hour in sorted(attempts)]


def top_senders_to(payments, account, n=15):
    incoming = frames.where(
        payments, lambda p: p.counterparty == account and is_settled_transfer(p)
    )
    totals = frames.sum_by(incoming, key=lambda p: p.account, value=lambda p: cents(p.amount_usd))
    return [(sender, total / 100) for sender, total in frames.top_items(totals, n)]

"""Lists of records for case work, audit and the regulator."""

import csv
import heapq
import io
import json
from datetime import timedelta
from itertools import islice
from typing import NamedTuple
from zoneinfo import ZoneInfo


def look_up_transactions(table, txn_ids):
    wanted = set(txn_ids)
    return [
        (t.txn_id, t.account, t.ts, t.amount, t.currency, t.status, t.descriptor)
        for t in table
        if t.txn_id in wanted
    ]


def largest_payments(table, kind, since, until, n):
    rows = [
        (t.amount_usd, t.txn_id, t.account, t.ts, t.country)
        for t in table
        if t.kind == kind and t.status == "approved" and since <= t.ts < until
    ]
    rows.sort(reverse=True)
    return rows[:n]


def first_examples(table, reason, country, min_usd, n):
    """Just a few, to see what they look like."""
    matching = (
        t
        for t in table
        if t.decline_reason == reason and t.country == country and t.amount_usd > min_usd
    )
    return [(t.account, t.ts, t.txn_id, t.descriptor, t.risk_score) for t in islice(matching, n)]


class Case(NamedTuple):
    expected_loss: float
    txn_id: int
    account: int
    reasons: str


def review_queue(table, since, until, capacity):
    queue = []
    for t in table:
        if not (since <= t.ts < until) or t.status != "approved" or t.risk_score is None:
            continue
        reasons = []
        if t.risk_score > 0.5:
            reasons.append("score")
        if t.country != t.home_country:
            reasons.append("abroad")
        if t.mcc in (4829, 6051, 7995):
            reasons.append("category")
        if not reasons:
            continue
        case = Case(t.risk_score * t.amount_usd, t.txn_id, t.account, ",".join(reasons))
        if len(queue) < capacity:
            heapq.heappush(queue, case)
        else:
            heapq.heappushpop(queue, case)
    return sorted(queue, reverse=True)


def audit_sample_csv(table, one_in, offset, since, until):
    out = io.StringIO()
    writer = csv.writer(out)
    writer.writerow(["txn_id", "date", "kind", "amount", "currency", "card"])
    for t in table:
        if t.txn_id % one_in == offset and since <= t.ts < until:
            writer.writerow(
                [
                    t.txn_id,
                    t.ts.strftime("%d/%m/%Y"),
                    t.kind,
                    t.amount,
                    t.currency,
                    "****" + t.card[-4:],
                ]
            )
    return out.getvalue()


def subpoena_export(table, accounts, zone):
    tz = ZoneInfo(zone)
    lines = []
    for t in table:
        if t.account in accounts or t.counterparty in accounts:
            record = {
                "id": t.txn_id,
                "local_time": t.ts.astimezone(tz).strftime("%Y-%m-%d %H:%M:%S"),
                "from": t.account,
                "to": t.counterparty,
                "amount": str(t.amount),
                "memo": t.memo,
            }
            lines.append(json.dumps(record))
    return lines


def possible_double_charges(table, minutes, tolerance):
    previous = None
    doubles = []
    for t in table:
        if t.kind != "purchase" or t.status != "approved":
            continue
        if (
            previous is not None
            and (previous.account, previous.merchant) == (t.account, t.merchant)
            and t.ts - previous.ts < timedelta(minutes=minutes)
            and abs(t.amount - previous.amount) <= tolerance * previous.amount
        ):
            doubles.append((t.ts, previous.txn_id, t.txn_id, t.merchant, t.amount))
        previous = t
    return sorted(doubles, reverse=True)[:1000]


def biggest_frauds_per_country(table, since, until, k):
    frauds = {}
    for t in table:
        if t.is_fraud and since <= t.ts < until:
            frauds.setdefault(t.country, []).append(t)
    listing = []
    for country in sorted(frauds):
        ranked = sorted(frauds[country], key=lambda t: (-t.amount_usd, t.txn_id))
        for place, t in enumerate(ranked[:k], start=1):
            listing.append((country, place, t.txn_id, t.amount_usd, t.descriptor.lower()))
    return listing


def cards_left_declined(table, as_of, reason, n):
    # cards whose very last attempt failed: the call list for customer care
    last = {}
    for t in table:
        if t.ts < as_of:
            last[t.card] = (t.ts, t.account, t.decline_reason)
    stuck = [(ts, card, account) for card, (ts, account, why) in last.items() if why == reason]
    return heapq.nlargest(n, stuck)

"""The morning checks, and what on-call runs when something looks off."""

import heapq
import re
from collections import Counter, defaultdict

from wide.batch7.frames import collect
from wide.batch7.models import Line
from wide.batch7.predicates import is_approved, is_declined
from wide.batch7.reports import Count, Pivot, Report, Sum
from wide.batch7.stats import Histogram, Rate, percentiles
from wide.batch7.util import floor_time

LATENCY_EDGES_MS = (50, 100, 200, 400, 800)
PROCESSORS = {"SQ *": "Square", "PAYPAL *": "PayPal", "TST* ": "Toast", "SP ": "Shopify"}
WORD = re.compile(r"[a-z]+")

CHECKS = [
    ("no score", lambda p: p.risk_score is None),
    ("decline without reason", lambda p: p.status == "declined" and not p.decline_reason),
    ("device without ip", lambda p: p.device is not None and p.ip is None),
    ("transfer to self", lambda p: p.counterparty == p.account),
    ("fee above amount", lambda p: p.fee is not None and float(p.fee) > p.amount_usd),
    ("slow", lambda p: p.latency_ms > 1000),
]


def channel_health(payments, since):
    report = Report("channel", "kind").where(lambda p: p.ts >= since)
    report.measure(attempts=Count(), approved=Count(is_approved), usd=Sum("amount_usd"))
    return report.run(payments)


def decline_reasons_by_country(payments, since):
    table = Pivot()
    for p in payments:
        if is_declined(p) and p.ts >= since:
            table.add(p.country, p.decline_reason)
    return table.to_dict()


def latency_bands(payments, since):
    bands = defaultdict(lambda: Histogram(LATENCY_EDGES_MS))
    for p in payments:
        if p.ts >= since:
            bands[p.channel].add(p.latency_ms)
    return {channel: histogram.counts for channel, histogram in bands.items()}


def latency_percentiles(payments, since):
    recent = (p for p in payments if p.ts >= since)
    samples = collect(recent, key=lambda p: p.channel, value=lambda p: p.latency_ms)
    return {channel: percentiles(ms, (0.5, 0.95, 0.99)) for channel, ms in samples.items()}


def weekly_load_shape(payments, country):
    grid = [[0] * 24 for _ in range(7)]
    for p in payments:
        if p.country == country:
            grid[p.ts.weekday()][p.ts.hour] += 1
    return grid


def largest_payments(payments, since, kind, n):
    candidates = (p for p in payments if p.kind == kind and p.ts >= since and is_approved(p))
    biggest = heapq.nlargest(n, candidates, key=lambda p: (p.amount_usd, p.txn_id))
    return [Line.of(p) for p in biggest]


def feed_quality(payments, since):
    failed = {name: 0 for name, _ in CHECKS}
    for p in payments:
        if p.ts < since:
            continue
        for name, check in CHECKS:
            if check(p):
                failed[name] += 1
    return failed


def worst_decline_slots(payments, since, minutes, min_attempts=5):
    slots = defaultdict(Rate)
    for p in payments:
        if p.ts >= since:
            slots[floor_time(p.ts, minutes)].observe(is_declined(p))
    busy = [(slot, r.total, r.value) for slot, r in slots.items() if r.total >= min_attempts]
    busy.sort(key=lambda row: (-row[2], row[0]))
    return busy[:12]


def memo_keyword_hits(payments, keywords, since):
    wanted = {word.lower() for word in keywords}
    hits = Counter()
    for p in payments:
        if p.memo and p.ts >= since:
            hits.update(wanted & set(WORD.findall(p.memo.lower())))
    return dict(hits)


def _processor(descriptor):
    for prefix, name in PROCESSORS.items():
        if descriptor.startswith(prefix):
            return name
    return "direct"


def processor_mix(payments, since):
    return Counter(
        _processor(p.descriptor) for p in payments if p.kind == "purchase" and p.ts >= since
    )

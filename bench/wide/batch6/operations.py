"""Reliability, incidents and model validation."""
import math
import statistics
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from datetime import timedelta
from itertools import groupby


def percentile(ordered, pct):
    return ordered[(len(ordered) - 1) * pct // 100]


def latency_board(payments, start, end):
    samples = defaultdict(list)
    for p in payments:
        if start <= p.ts < end:
            samples[p.channel].append(p.latency_ms)
    board = {}
    for channel, xs in samples.items():
        xs.sort()
        board[channel] = tuple(percentile(xs, pct) for pct in (50, 95, 99))
    return board


def error_budget(payments, since, slo_ms):
    total, slow = Counter(), Counter()
    for p in payments:
        if p.ts >= since:
            total[p.country] += 1
            slow[p.country] += p.latency_ms > slo_ms
    return {c: 100 * slow[c] / total[c] for c in total}


def incident_timeline(payments, account, start, end):
    slots = defaultdict(lambda: [0, 0, 0])
    for p in payments:
        if p.account == account and start <= p.ts < end:
            slot = slots[p.ts.replace(minute=p.ts.minute // 15 * 15, second=0, microsecond=0)]
            slot[0] += 1
            if p.status == "declined":
                slot[1] += 1
            slot[2] = max(slot[2], p.latency_ms)
    return dict(slots)


def busiest_window(payments, account, minutes):
    window, peak = deque(), 0
    for p in payments:
        if p.account != account:
            continue
        window.append(p.ts)
        while p.ts - window[0] > timedelta(minutes=minutes):
            window.popleft()
        peak = max(peak, len(window))
    return peak


def noisy_networks(payments, account, since):
    nets = Counter(
        ".".join(p.ip.split(".")[:2])
        for p in payments
        if p.account == account and p.ip and p.ts >= since and p.status == "declined"
    )
    return sorted(nets.items(), key=lambda x: (-x[1], x[0]))[:20]


def decline_streaks(payments, since):
    lengths = Counter()
    recent = (p for p in payments if p.ts >= since)
    for (_, status), run in groupby(recent, lambda p: (p.account, p.status)):
        if status == "declined":
            lengths[min(sum(1 for _ in run), 8)] += 1
    return lengths


def haversine(a, b):
    lat1, lon1, lat2, lon2 = map(math.radians, (a.lat, a.lon, b.lat, b.lon))
    h = (
        math.sin((lat2 - lat1) / 2) ** 2
        + math.cos(lat1) * math.cos(lat2) * math.sin((lon2 - lon1) / 2) ** 2
    )
    return 2 * 6371 * math.asin(math.sqrt(h))


def cloned_card_signals(payments, since, km):
    last = {}
    signals = Counter()
    for p in payments:
        if p.lat is None or p.ts < since:
            continue
        before = last.get(p.card)
        if before and p.ts - before.ts < timedelta(hours=1) and haversine(before, p) > km:
            signals[p.country] += 1
        last[p.card] = p
    return signals


def calibration_table(payments, start, end):
    n, predicted, actual = [0] * 10, [0.0] * 10, [0] * 10
    for p in payments:
        if p.risk_score is not None and start <= p.ts < end:
            b = min(int(p.risk_score * 10), 9)
            n[b] += 1
            predicted[b] += p.risk_score
            actual[b] += p.is_fraud
    return [(b, n[b], predicted[b] / n[b], actual[b] / n[b]) for b in range(10) if n[b]]


@dataclass
class Confusion:
    threshold: float
    caught: int = 0
    false_alarms: int = 0
    missed: int = 0


def threshold_sweep(payments, thresholds, since):
    table = [Confusion(t) for t in thresholds]
    for p in payments:
        if p.ts < since or p.risk_score is None:
            continue
        for cell in table:
            if p.risk_score >= cell.threshold:
                if p.is_fraud:
                    cell.caught += 1
                else:
                    cell.false_alarms += 1
            elif p.is_fraud:
                cell.missed += 1
    return table


def score_stability(payments, month):
    def shares(m):
        bins = Counter(
            min(int(p.risk_score * 20), 19)
            for p in payments
            if p.ts.month == m and p.risk_score is not None
        )
        total = sum(bins.values())
        return {b: n / total for b, n in bins.items()}

    base, now = shares(7), shares(month)
    return sum((now[b] - base[b]) * math.log(now[b] / base[b]) for b in sorted(base) if b in now)


def challenger_score(p):
    z = -5.0 + 4.0 * (p.risk_score or 0.0) + 0.2 * math.log1p(p.amount_usd)
    if p.country != p.home_country:
        z += 0.8
    if p.ts.hour < 5:
        z += 0.4
    return 1 / (1 + math.exp(-z))


def challenger_log_loss(payments, since):
    loss, n = defaultdict(float), Counter()
    for p in payments:
        if p.ts >= since:
            q = challenger_score(p)
            loss[p.channel] -= math.log(q if p.is_fraud else 1 - q)
            n[p.channel] += 1
    return {channel: loss[channel] / n[channel] for channel in n}


def unusual_amounts(payments, accounts):
    amounts = {a: [] for a in accounts}
    for p in payments:
        if p.account in amounts:
            amounts[p.account].append(p.amount_usd)
    report = []
    for account, xs in amounts.items():
        if len(xs) >= 3:
            mean, sd = statistics.fmean(xs), statistics.stdev(xs)
            report.append((account, statistics.median(xs), sd, sum(x > mean + 2 * sd for x in xs)))
    return report


def new_device_fraud_rate(payments, since):
    current, known = None, set()
    tally = {"new": [0, 0], "known": [0, 0]}
    for p in payments:
        if p.account != current:
            current, known = p.account, set()
        if p.device is None:
            continue
        if p.ts >= since:
            row = tally["known" if p.device in known else "new"]
            row[0] += 1
            row[1] += int(p.is_fraud)
        known.add(p.device)
    return {label: (n, bad / n) for label, (n, bad) in tally.items() if n}


def review_queue(payments, since, cutoff):
    queue = []
    for p in payments:
        if p.ts >= since and p.status == "approved" and (p.risk_score or 0) > cutoff:
            queue.append((p.txn_id, p.account, p.risk_score * p.amount_usd))
    queue.sort(key=lambda item: (-item[2], item[0]))
    return queue[:100]

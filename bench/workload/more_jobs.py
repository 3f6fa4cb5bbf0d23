"""Jobs outside the benchmark's mix, to show that speed does not depend on the jobs tuned for."""

import bisect
import heapq
import math
import re
import statistics
from collections import Counter, defaultdict, deque, namedtuple
from dataclasses import dataclass
from datetime import datetime, timezone


def monthly_revenue(txns):
    revenue = defaultdict(int)
    for t in txns:
        if not t.declined:
            day = datetime.fromtimestamp(t.ts, tz=timezone.utc)
            revenue[day.strftime("%Y-%m"), t.currency] += t.amount_cents
    return dict(revenue)


def busy_hours(txns):
    grid = [[0] * 24 for _ in range(7)]
    for t in txns:
        when = datetime.fromtimestamp(t.ts, tz=timezone.utc)
        grid[when.weekday()][when.hour] += 1
    return grid


def haversine(a, b):
    lat1, lon1, lat2, lon2 = map(math.radians, [a[0], a[1], b[0], b[1]])
    h = math.sin((lat2 - lat1) / 2) ** 2
    h += math.cos(lat1) * math.cos(lat2) * math.sin((lon2 - lon1) / 2) ** 2
    return 12_742 * math.asin(math.sqrt(h))


def impossible_travel(txns, speed=900.0):
    last = {}
    flagged = []
    for t in txns:
        before = last.get(t.account)
        if before is not None and t.ts > before.ts:
            distance = haversine((before.lat, before.lon), (t.lat, t.lon))
            if distance > 5_000 and distance / ((t.ts - before.ts) / 3_600) > speed:
                flagged.append(t.txn_id)
        last[t.account] = t
    return flagged


@dataclass
class Moments:
    n: int = 0
    mean: float = 0.0
    m2: float = 0.0

    def add(self, x):
        self.n += 1
        delta = x - self.mean
        self.mean += delta / self.n
        self.m2 += delta * (x - self.mean)


def z_scores(txns, limit=4.0):
    moments = defaultdict(Moments)
    alerts = Counter()
    for t in txns:
        m = moments[t.account]
        if m.n > 10 and abs(t.amount_usd - m.mean) > limit * math.sqrt(m.m2 / m.n):
            alerts[t.channel] += 1
        m.add(t.amount_usd)
    return alerts


def new_devices(txns):
    known = defaultdict(set)
    count = 0
    for t in txns:
        if t.device is not None and t.device not in known[t.account]:
            count += len(known[t.account]) > 1
            known[t.account].add(t.device)
    return count


def memo_words(txns):
    words = Counter()
    for t in txns:
        for word in t.memo.lower().split():
            words[word] += 1
    return words.most_common(5)


def suspicious_memos(txns):
    pattern = re.compile("gift|refund", re.IGNORECASE)
    return sum(1 for t in txns if t.country in ("NG", "BR") and pattern.search(t.memo))


def raw_markets(txns):
    markets = Counter()
    for t in txns:
        if t.amount_usd > 100:
            markets[t.raw.split("|")[1]] += 1
    return markets


def raw_search(txns):
    return sum(1 for t in txns if "beef" in t.raw)


def amount_bands(txns, edges=(1, 10, 50, 100, 500, 1_000)):
    bands = Counter()
    for t in txns:
        bands[t.channel, bisect.bisect(edges, t.amount_usd)] += 1
    return bands


def merchant_profile(txns):
    profile = {}
    for t in txns:
        p = profile.setdefault(t.mcc, {"n": 0, "usd": 0.0, "largest": 0.0, "first": t.ts})
        p["n"] += 1
        p["usd"] += t.amount_usd
        p["largest"] = max(p["largest"], t.amount_usd)
    return profile


def top_by_country(txns, k=3):
    top = defaultdict(list)
    for t in txns:
        heap = top[t.country]
        if len(heap) < k:
            heapq.heappush(heap, (t.amount_usd, t.txn_id))
        else:
            heapq.heappushpop(heap, (t.amount_usd, t.txn_id))
    return {country: sorted(heap) for country, heap in top.items()}


def sessions(txns, gap=1_800):
    lengths = Counter()
    account = last = None
    length = 0
    for t in txns:
        if t.account != account or t.ts - last > gap:
            lengths[length] += 1
            length = 0
        account, last = t.account, t.ts
        length += 1
    return lengths


def above_median(txns):
    recent = defaultdict(lambda: deque(maxlen=9))
    count = 0
    for t in txns:
        window = recent[t.account]
        if len(window) == 9 and t.amount_usd > 10 * statistics.median(window):
            count += 1
        window.append(t.amount_usd)
    return count


Rule = namedtuple("Rule", "channel floor points")
RULES = [Rule("web", 100.0, 2), Rule("atm", 300.0, 3), Rule("app", 50.0, 1)]
COUNTRY_POINTS = {"NG": 3, "BR": 1}


def rule_scores(txns):
    scores = Counter()
    for t in txns:
        score = COUNTRY_POINTS.get(t.country, 0)
        for rule in RULES:
            if t.channel == rule.channel and t.amount_usd >= rule.floor:
                score += rule.points
        scores[score] += 1
    return scores


def heat_map(txns):
    cells = Counter()
    for t in txns:
        cells[round(t.lat), round(t.lon)] += 1
    return cells.most_common(10)


def distinct_merchants(txns):
    merchants = defaultdict(set)
    for t in txns:
        merchants[t.country].add(t.mcc)
    return {country: len(seen) for country, seen in merchants.items()}


def largest_records(txns, k=10):
    return [(t.txn_id, t.raw[:8]) for t in heapq.nlargest(k, txns, key=lambda t: t.amount_usd)]

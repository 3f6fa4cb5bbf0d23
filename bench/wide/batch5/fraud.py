"""Fraud operations: rules, alerts and the questions of an incident."""

import heapq
import math
from collections import Counter, defaultdict, deque
from datetime import timedelta
from itertools import groupby
from operator import attrgetter

RISKY_MCC = {4829, 5944, 5967, 6051, 7995}


def points(p):
    score = 0
    if p.country != p.home_country:
        score += 25
    if p.mcc in RISKY_MCC:
        score += 20
    if p.ts.hour < 5:
        score += 10
    if p.amount_usd > 1000:
        score += 25
    elif p.amount_usd > 250:
        score += 10
    if p.risk_score is None:
        score += 5
    else:
        score += int(p.risk_score * 40)
    return score


def review_queue(payments, since, size):
    """The approved payments that a reviewer should open first."""
    scored = (
        (points(p), p.txn_id, p.account, p.amount_usd)
        for p in payments
        if p.ts >= since and p.status == "approved"
    )
    return heapq.nlargest(size, scored)


def hourly_pulse(payments, account, start, end):
    pulse = defaultdict(lambda: [0, 0, 0.0])
    for p in payments:
        if p.account == account and start <= p.ts < end:
            slot = pulse[p.ts.replace(minute=0, second=0, microsecond=0)]
            slot[0] += 1
            slot[1] += p.status == "declined"
            slot[2] += p.amount_usd
    return sorted((hour, *values) for hour, values in pulse.items())


def cards_to_block(payments, account, since, minutes):
    """The cards of one account with the most attempts in any sliding window."""
    span = timedelta(minutes=minutes)
    recent = defaultdict(deque)
    peak = Counter()
    for p in payments:
        if p.account != account or p.ts < since:
            continue
        q = recent[p.card]
        q.append(p.ts)
        while p.ts - q[0] > span:
            q.popleft()
        peak[p.card] = max(peak[p.card], len(q))
    return sorted(peak.items(), key=lambda kv: (-kv[1], kv[0]))[:25]


def declines_then_success(payments, min_declines, since):
    # somebody keeps trying until it goes through
    alerts = []
    current = None
    streak = 0
    for p in payments:
        if p.account != current:
            current = p.account
            streak = 0
        if p.status == "declined":
            streak += 1
        else:
            if streak >= min_declines and p.status == "approved" and p.ts >= since:
                alerts.append((p.amount_usd, p.txn_id, p.account, streak))
            streak = 0
    alerts.sort(reverse=True)
    return alerts[:100]


def km_between(a, b):
    lat1, lon1, lat2, lon2 = map(math.radians, (a.lat, a.lon, b.lat, b.lon))
    h = math.sin((lat2 - lat1) / 2) ** 2
    h += math.cos(lat1) * math.cos(lat2) * math.sin((lon2 - lon1) / 2) ** 2
    return 2 * 6371 * math.asin(math.sqrt(h))


def cloned_card_corridors(payments, since, max_kmh):
    """Pairs of countries between which a card moved faster than a plane."""
    corridors = Counter()
    for _, txns in groupby(payments, key=attrgetter("account")):
        seen = {}
        for t in txns:
            if t.lat is None or t.ts < since:
                continue
            last = seen.get(t.card)
            if last and last.country != t.country:
                hours = (t.ts - last.ts).total_seconds() / 3600
                if km_between(last, t) > max_kmh * hours:
                    corridors[last.country, t.country] += 1
            seen[t.card] = t
    return corridors


def shares_a_device_with(payments, account):
    devices = {p.device for p in payments if p.account == account and p.device}
    linked = defaultdict(set)
    frauds = Counter()
    for p in payments:
        if p.device in devices and p.account != account:
            linked[p.account].add(p.device)
            frauds[p.account] += p.is_fraud
    ranked = sorted(linked, key=lambda a: (-frauds[a], -len(linked[a]), a))
    return [(a, len(linked[a]), frauds[a]) for a in ranked[:50]]


def point_of_compromise(payments, start, end, min_cards):
    """Where did the cards that were later defrauded shop beforehand?"""
    victims = set()
    for p in payments:
        if p.is_fraud and end <= p.ts < end + timedelta(days=30):
            victims.add(p.card)

    visitors = defaultdict(set)
    for p in payments:
        if p.kind == "purchase" and start <= p.ts < end:
            visitors[p.merchant].add(p.card)

    table = []
    for merchant, cards in visitors.items():
        if len(cards) >= min_cards:
            hit = len(cards & victims)
            table.append((merchant, len(cards), hit, hit / len(cards)))
    return sorted(table, key=lambda r: (-r[3], r[0]))[:20]


class Profile:
    """What is normal for a customer, learnt as we go."""

    def __init__(self):
        self.devices = set()
        self.countries = set()
        self.largest = 0.0

    def oddities(self, p):
        found = []
        if p.device and p.device not in self.devices:
            found.append("new device")
        if p.country not in self.countries:
            found.append("new country")
        if p.amount_usd > self.largest:
            found.append("largest yet")
        return found

    def learn(self, p):
        if p.device:
            self.devices.add(p.device)
        self.countries.add(p.country)
        self.largest = max(self.largest, p.amount_usd)


def takeover_timeline(payments, accounts, since):
    profiles = {a: Profile() for a in accounts}
    events = []
    for p in payments:
        profile = profiles.get(p.account)
        if profile is None:
            continue
        odd = profile.oddities(p)
        if odd and p.ts >= since:
            events.append((p.account, p.ts, ", ".join(odd)))
        profile.learn(p)
    return events


def noisy_subnets(payments, account, since):
    stats = {}
    for p in payments:
        if p.account == account and p.ip is not None and p.ts >= since:
            subnet = ".".join(p.ip.split(".")[:3]) + ".0/24"
            s = stats.setdefault(subnet, {"n": 0, "bad": 0, "cards": set()})
            s["n"] += 1
            s["cards"].add(p.card)
            if p.is_fraud or p.decline_reason == "suspected_fraud":
                s["bad"] += 1
    rows = [(net, s["n"], s["bad"], len(s["cards"])) for net, s in stats.items()]
    return sorted(rows, key=lambda r: (-r[2], -r[1], r[0]))[:30]


def try_rule(payments, min_score, min_usd, channels):
    def fires(p):
        return p.channel in channels and p.amount_usd >= min_usd and (p.risk_score or 0) > min_score

    caught = missed = annoyed = 0
    saved = 0.0
    for p in payments:
        if p.status != "approved":
            continue
        if fires(p):
            if p.is_fraud:
                caught += 1
                saved += p.amount_usd
            else:
                annoyed += 1
        elif p.is_fraud:
            missed += 1
    return {"caught": caught, "missed": missed, "false_alarms": annoyed, "saved_usd": saved}

"""Jobs of the risk strategists and the modellers."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import timedelta
from operator import attrgetter


@dataclass
class MerchantFeatures:
    attempts: int = 0
    declines: int = 0
    at_night: int = 0
    biggest: float = 0.0
    cards: set = field(default_factory=set)

    def add(self, txn):
        self.attempts += 1
        self.declines += txn.status == "declined"
        self.at_night += txn.ts.hour < 6
        self.biggest = max(self.biggest, txn.amount_usd)
        self.cards.add(txn.card)


def step_up_reason(t, big_ticket, score, risky_mccs):
    if t.mcc in risky_mccs and t.amount_usd > big_ticket / 4:
        return "risky category"
    if t.country != t.home_country and not 6 <= t.ts.hour < 23:
        return "abroad at night"
    if t.risk_score is None:
        return "unscored" if t.amount_usd > big_ticket else None
    if t.risk_score >= score:
        return "high score"
    return None


def step_up_policy(txns, since, big_ticket, score, risky_mccs):
    """Who would be asked for a second factor online, and how much fraud is among them."""
    result = {}
    for t in txns:
        if t.ts < since or t.channel not in ("web", "app"):
            continue
        reason = step_up_reason(t, big_ticket, score, risky_mccs) or "frictionless"
        line = result.setdefault(reason, {"payments": 0, "frauds": 0, "fraud_usd": 0.0})
        line["payments"] += 1
        if t.is_fraud:
            line["frauds"] += 1
            line["fraud_usd"] += t.amount_usd
    return result


def cutoff_economics(txns, cutoffs, margin):
    """Fraud saved less margin lost, were we to decline at each score."""
    saved = [0.0] * len(cutoffs)
    lost = [0.0] * len(cutoffs)
    for t in txns:
        if t.status == "approved" and t.risk_score is not None:
            for i, cutoff in enumerate(cutoffs):
                if t.risk_score >= cutoff:
                    if t.is_fraud:
                        saved[i] += t.amount_usd
                    else:
                        lost[i] += t.amount_usd * margin
    return [(c, saved[i], lost[i], saved[i] - lost[i]) for i, c in enumerate(cutoffs)]


def probe_then_cash_out(txns, probe_usd, multiple, hours):
    # A small charge, and the card's very next one is many times larger.
    previous = {}
    alerts = []
    for t in txns:
        if t.kind != "purchase":
            continue
        if t.card in previous:
            when, usd = previous[t.card]
            soon = t.ts - when <= timedelta(hours=hours)
            if soon and usd <= probe_usd and t.amount_usd >= usd * multiple:
                alerts.append({"txn": t.txn_id, "card": t.card, "probe": usd, "usd": t.amount_usd})
        previous[t.card] = (t.ts, t.amount_usd)
    alerts.sort(key=lambda a: (-a["usd"], a["txn"]))
    return alerts[:300]


def merchant_underwriting_features(txns, since, min_attempts):
    features = defaultdict(MerchantFeatures)
    for txn in txns:
        if txn.kind == "purchase" and txn.ts >= since:
            features[txn.merchant].add(txn)
    table = [
        (m, f.declines / f.attempts, f.at_night / f.attempts, f.attempts / len(f.cards), f.biggest)
        for m, f in features.items()
        if f.attempts >= min_attempts
    ]
    return sorted(table, key=lambda row: (-row[1], row[0]))[:500]


def weight_of_evidence(txns, since, step):
    good, bad = Counter(), Counter()
    for t in txns:
        if t.ts < since:
            continue
        bins = {
            "channel": t.channel,
            "abroad": "yes" if t.country != t.home_country else "no",
            "amount": str(min(math.floor(t.amount_usd / step), 9)),
            "daypart": str(t.ts.hour // 6),
        }
        (bad if t.is_fraud else good).update(bins.items())
    n_good, n_bad = good.total() / 4, bad.total() / 4
    return {key: math.log((good[key] / n_good) / (bad[key] / n_bad)) for key in good if bad[key]}


def entropy(counts):
    n = sum(counts)
    return -sum(c / n * math.log2(c / n) for c in counts)


def basket_diversity(txns, since, min_purchases):
    """Mean entropy of an account's categories, by how many categories it uses."""
    accounts, bits = Counter(), Counter()
    for _, history in itertools.groupby(txns, key=attrgetter("account")):
        mix = Counter(t.mcc for t in history if t.kind == "purchase" and t.ts >= since)
        if sum(mix.values()) >= min_purchases:
            accounts[len(mix)] += 1
            bits[len(mix)] += entropy(mix.values())
    return [(k, accounts[k], bits[k] / accounts[k]) for k in sorted(accounts)]


def score_correlations(txns, start, end):
    names = ["log_amount", "latency", "hour"]
    n = 0
    sy = syy = 0.0
    sx, sxx, sxy = [0.0] * 3, [0.0] * 3, [0.0] * 3
    for t in txns:
        y = t.risk_score
        if y is None or not (start <= t.ts < end):
            continue
        n += 1
        sy += y
        syy += y**2
        for j, x in enumerate([math.log(1 + t.amount_usd), t.latency_ms, t.ts.hour]):
            sx[j] += x
            sxx[j] += x**2
            sxy[j] += x * y
    out = {}
    for j in range(3):
        spread = math.sqrt((n * sxx[j] - sx[j] ** 2) * (n * syy - sy**2))
        out[names[j]] = (n * sxy[j] - sx[j] * sy) / spread
    return out


def decayed_velocity_lift(txns, half_life_days):
    """Fraud rate against a count of earlier payments that fades with time."""
    seen = defaultdict(int)
    frauds = defaultdict(int)
    account = last = None
    level = 0.0
    for t in txns:
        if t.account != account:
            account, level = t.account, 0.0
        else:
            days = (t.ts - last).total_seconds() / 86400
            level = (level + 1) * 0.5 ** (days / half_life_days)
        last = t.ts
        band = min(int(level + 0.5), 12)
        seen[band] += 1
        frauds[band] += t.is_fraud
    return {band: (n, frauds[band] / n) for band, n in sorted(seen.items())}


def train_perceptron(txns, since, rate, fraud_weight):
    w = [0.0, 0.0, 0.0, 0.0]
    mistakes = 0
    for t in txns:
        if t.ts >= since and t.kind == "purchase":
            x = [1.0, t.risk_score or 0.0, min(t.amount_usd / 500, 1.0), t.channel != "pos"]
            guess = sum(w[i] * x[i] for i in range(4)) > 0
            if guess != t.is_fraud:
                mistakes += 1
                push = rate * fraud_weight if t.is_fraud else -rate
                w = [w[i] + push * x[i] for i in range(4)]
    return {"weights": w, "mistakes": mistakes}


def far_from_usual_place(txns, since, km):
    """Learn each account's centre before `since`, then count payments far from it."""
    centre = {}
    for t in txns:
        if t.lat is not None and t.ts < since and t.country == t.home_country:
            lat, lon, n = centre.get(t.account, (0.0, 0.0, 0))
            centre[t.account] = (lat + t.lat, lon + t.lon, n + 1)
    tally = defaultdict(lambda: [0, 0])
    for t in txns:
        if t.lat is None or t.ts < since or t.account not in centre:
            continue
        lat, lon, n = centre[t.account]
        north = t.lat - lat / n
        east = (t.lon - lon / n) * math.cos(math.radians(t.lat))
        if 111.2 * math.hypot(north, east) > km:
            tally[t.country][0] += 1
            tally[t.country][1] += int(t.is_fraud)
    return dict(tally)

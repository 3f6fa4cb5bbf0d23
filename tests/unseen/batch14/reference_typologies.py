"""Classify payment references by scam type and see how predictive each type is."""

import re

PATTERNS = {
    "impersonation": re.compile(r"safe\s+account|\bhmrc\b|police", re.I),
    "investment": re.compile(r"crypto|invest(ment)?|forex", re.I),
    "advance_fee": re.compile(r"(customs|release|admin)\s+fee", re.I),
    "purchase": re.compile(r"deposit|tickets?", re.I),
    "invoice": re.compile(r"\binv(oice)?\W*\d+", re.I),
}


def classify(text):
    if not text:
        return "blank"
    return next((name for name, rx in PATTERNS.items() if rx.search(text)), "other")


def job(records, min_amount=50.0):
    stats = {name: {"n": 0, "scams": 0, "lost": 0.0} for name in [*PATTERNS, "other", "blank"]}
    for p in records:
        if p.status != "settled" or p.amount < min_amount:
            continue
        s = stats[classify(p.reference)]
        s["n"] += 1
        if p.scam_reported:
            s["scams"] += 1
            s["lost"] += p.amount
    for s in stats.values():
        s["lost"] = round(s["lost"], 2)
        s["rate"] = round(s["scams"] / s["n"], 4) if s["n"] else None
    return stats

import re
from collections import Counter

THEMES = [
    ("virtual assets", re.compile(r"crypto|bitcoin|usdt", re.I)),
    ("vague services", re.compile(r"consult\w*|advisory", re.I)),
    ("pressure", re.compile(r"\burgent\b", re.I)),
    ("informal", re.compile(r"\b(gift|loan)\b", re.I)),
    ("invoice", re.compile(r"^inv(oice)?[\s#-]*\d+$", re.I)),
]


def classify(memo):
    text = (memo or "").strip()
    if not text:
        return "blank"
    for theme, pattern in THEMES:
        if pattern.search(text):
            return theme
    return "other"


def job(records):
    counts, values = Counter(), Counter()
    for wire in records:
        theme = classify(wire.memo)
        counts[theme] += 1
        values[theme] += round(wire.amount * 100)
    return [(theme, n, values[theme] / 100) for theme, n in counts.most_common()]

"""Population stability index of purchases, before and after the rule change."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from datetime import datetime, timezone

EDGES = [500, 1000, 2500, 5000, 10000]


def psi(before, after):
    cells = sorted(before.keys() | after.keys())
    n_before = before.total() + len(cells) / 2
    n_after = after.total() + len(cells) / 2
    value = 0.0
    for cell in cells:
        p, q = (before[cell] + 0.5) / n_before, (after[cell] + 0.5) / n_after
        value += (q - p) * math.log(q / p)
    return value


def job(records, split):
    cutover = datetime.fromisoformat(split).replace(tzinfo=timezone.utc)
    mix = defaultdict(lambda: (Counter(), Counter()))
    for r in records:
        if r.event == "purchase" and not r.declined:
            mix[r.program][r.at >= cutover][r.category, bisect_right(EDGES, r.amount_pence)] += 1

    report = []
    for program, (before, after) in sorted(mix.items()):
        value = psi(before, after)
        verdict = "stable" if value < 0.1 else "watch" if value < 0.25 else "shifted"
        report.append((program, before.total(), after.total(), round(value, 4), verdict))
    return report

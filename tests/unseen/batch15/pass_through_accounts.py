"""Layering: an internal transfer comes in and about the same amount leaves soon after."""
from bisect import bisect_right
from collections import Counter, defaultdict
from datetime import timedelta


def job(records, hours=72, tolerance=0.4):
    incoming = defaultdict(list)
    for r in records:
        if r.to_account is not None and r.status == "settled":
            incoming[r.to_account].append((r.ts, r.amount))
    for credits in incoming.values():
        credits.sort()

    matched = Counter()
    checked = Counter()
    for r in records:
        if r.kind not in ("supplier", "transfer") or r.account_id not in incoming:
            continue
        credits = incoming[r.account_id]
        checked[r.account_id] += 1
        i = bisect_right(credits, r.ts, key=lambda c: c[0])
        if i == 0:
            continue
        when, amount = credits[i - 1]
        if r.ts - when <= timedelta(hours=hours) and abs(r.amount - amount) <= tolerance * amount:
            matched[r.account_id] += 1
    return [
        {"account": a, "matched": n, "share": round(n / checked[a], 3)}
        for a, n in matched.most_common(30)
    ]

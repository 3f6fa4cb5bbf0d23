from collections import defaultdict


def job(records):
    months = defaultdict(lambda: defaultdict(int))
    for e in records:
        if e.success:
            months[e.at.strftime("%Y-%m")][e.mfa or "none"] += 1
    return {m: round(1 - c["none"] / sum(c.values()), 3) for m, c in sorted(months.items())}

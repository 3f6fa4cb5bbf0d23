from collections import Counter


def job(records):
    tried, approved = Counter(), Counter()
    for a in records:
        tried[a.entry] += 1
        if a.response == "00":
            approved[a.entry] += 1
    return {mode: round(approved[mode] / n, 4) for mode, n in sorted(tried.items())}

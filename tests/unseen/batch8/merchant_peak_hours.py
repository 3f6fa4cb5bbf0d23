from collections import Counter


def job(records):
    load = Counter((a.merchant_id, a.at.replace(minute=0, second=0)) for a in records)
    peak = {}
    for (merchant, hour), n in load.items():
        if merchant not in peak or (n, hour) > peak[merchant]:
            peak[merchant] = (n, hour)
    return sorted(peak.items(), key=lambda p: (-p[1][0], p[0]))[:12]

from collections import defaultdict


def job(records):
    active = defaultdict(set)
    for tx in records:
        active[f"{tx.mined_at:%Y-%m}"].update([tx.wallet_id, tx.to_wallet])
    ever, report = set(), []
    for month in sorted(active):
        report.append((month, len(active[month]), len(active[month] - ever)))
        ever.update(active[month])
    return report

from collections import defaultdict


def job(records):
    devices, addresses = defaultdict(set), defaultdict(set)
    for p in records:
        month = f"{p.paid_at:%Y-%m}"
        devices[month].add(p.device_id)
        if p.ip:
            addresses[month].add(p.ip)
    report, before = [], set()
    for month in sorted(devices):
        now = devices[month]
        report.append(
            dict(
                month=month,
                devices=len(now),
                returning=len(now & before),
                ips=len(addresses[month]),
            )
        )
        before = now
    return report

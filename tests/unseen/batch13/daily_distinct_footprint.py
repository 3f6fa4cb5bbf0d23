import statistics
from collections import defaultdict


def job(records, spike=1.25):
    ips, devices, customers = defaultdict(set), defaultdict(set), defaultdict(set)
    for e in records:
        day = str(e.occurred_at.date())
        ips[day].add(e.ip)
        customers[day].add(e.customer_id)
        if e.fingerprint is not None:
            devices[day].add(e.fingerprint)
    if not ips:
        return []
    normal = statistics.median(len(seen) for seen in ips.values())
    return [
        (day, len(customers[day]), len(ips[day]), len(devices[day]), len(ips[day]) > spike * normal)
        for day in sorted(ips)
    ]

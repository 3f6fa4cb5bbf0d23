import math


def job(records, sla=15.0):
    times = [r.dispense_secs for r in records if r.on_us and r.dispense_secs is not None]
    slow = [t for t in times if t > sla]
    return {
        "measured": len(times),
        "coverage": round(len(times) / len(records), 4),
        "mean": round(math.fsum(times) / len(times), 3),
        "fastest": min(times),
        "slowest": max(times),
        "over_sla": len(slow),
    }

from collections import defaultdict
from itertools import groupby


def job(records):
    log = defaultdict(list)
    for r in records:
        log[r.atm_id].append((r.withdrawn_at, r.outcome == "hardware_fault"))
    outages = []
    for atm, events in log.items():
        for faulty, run in groupby(sorted(events), key=lambda e: e[1]):
            run = list(run)
            if faulty and len(run) >= 2:
                outages.append((len(run), atm, run[0][0], run[-1][0]))
    return {"outages": len(outages), "longest": sorted(outages, reverse=True)[:15]}

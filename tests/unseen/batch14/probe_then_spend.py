"""Does a tiny authorisation at one merchant predict a big sale somewhere else?"""

import bisect
from collections import Counter, defaultdict
from datetime import timedelta


def job(records, probe_max, spend_min, days):
    probes = defaultdict(list)
    for r in records:
        if r.kind == "sale" and r.amount <= probe_max:
            probes[r.card_id].append((r.ts, r.merchant_id))
    for history in probes.values():
        history.sort()

    outcome = Counter()
    test_sites = Counter()
    for r in records:
        if r.kind != "sale" or not r.approved or r.amount < spend_min:
            continue
        label = "no_probe"
        history = probes.get(r.card_id, [])
        i = bisect.bisect_left(history, (r.ts, 0))
        if i:
            when, where = history[i - 1]
            if where != r.merchant_id and r.ts - when <= timedelta(days=days):
                label = "after_probe"
                test_sites[where] += 1
        outcome[label, "disputed" if r.chargeback_at else "clean"] += 1

    return {
        "outcomes": {"/".join(k): n for k, n in sorted(outcome.items())},
        "test_sites": sorted(test_sites.items(), key=lambda kv: (-kv[1], kv[0]))[:20],
    }

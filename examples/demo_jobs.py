"""Three jobs as an analyst writes them: sequential Python that also runs on a list."""

import heapq
import math


def risk(t, web_penalty):
    z = -6.0 + 0.7 * math.log1p(abs(t.amount_usd))
    if t.channel == "web":
        z += web_penalty
    if t.device is None:
        z += 1.1
    return 1 / (1 + math.exp(-z))


def riskiest_payments(txns, web_penalty, k):
    top = []
    for t in txns:
        entry = (risk(t, web_penalty), t.txn_id)
        if len(top) < k:
            heapq.heappush(top, entry)
        elif entry > top[0]:
            heapq.heapreplace(top, entry)
    return sorted(top, reverse=True)


def amounts_histogram(txns, channel):
    bins = [0] * 12
    for t in txns:
        if t.channel == channel and t.amount_usd > 0:
            bins[min(int(t.amount_usd / 20), 11)] += 1
    return bins


def accounts_within_reach(txns, start, hops, floor):
    seen, frontier = {start}, {start}
    sizes = []
    for _ in range(hops):
        found = set()
        for t in txns:
            if t.account in frontier and t.amount_usd >= floor and t.counterparty not in seen:
                found.add(t.counterparty)
        seen |= found
        frontier = found
        sizes.append(len(found))
    return sizes

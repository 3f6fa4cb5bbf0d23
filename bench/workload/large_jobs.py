"""Jobs whose state grows with the table: graph walks, regroupings and joins.

They are plain sequential Python over the benchmark's table. LARGE gives each one's parameters from
the number of accounts.
"""

import heapq
import math
import statistics
from collections import Counter, defaultdict, deque

# Graphs


def neighbourhood(txns, source, floor, hops):
    """Who is within a few payments of `source`, whichever way the money went."""
    linked = defaultdict(list)
    for t in txns:
        if t.amount_usd >= floor and not t.declined:
            linked[t.account].append(t.counterparty)
            linked[t.counterparty].append(t.account)
    seen = {source}
    frontier = [source]
    sizes = []
    for _ in range(hops):
        found = []
        for account in frontier:
            for other in linked[account]:
                if other not in seen:
                    seen.add(other)
                    found.append(other)
        sizes.append(len(found))
        frontier = found
    return sizes, frontier[:50]


def shortest_path(txns, source, target, floor):
    paid = defaultdict(list)
    for t in txns:
        if t.amount_usd >= floor:
            paid[t.account].append(t.counterparty)
    came_from = {source: None}
    queue = deque([source])
    while queue and target not in came_from:
        account = queue.popleft()
        for payee in paid.get(account, ()):
            if payee not in came_from:
                came_from[payee] = account
                queue.append(payee)
    if target not in came_from:
        return None
    path = [target]
    while came_from[path[-1]] is not None:
        path.append(came_from[path[-1]])
    return path[::-1]


def strongest_route(txns, source, target, floor):
    """Dijkstra's algorithm, where a link is shorter the more money it has carried."""
    flow = defaultdict(dict)
    for t in txns:
        if t.amount_usd >= floor:
            out = flow[t.account]
            out[t.counterparty] = out.get(t.counterparty, 0.0) + t.amount_usd
    best = {source: 0.0}
    previous = {}
    heap = [(0.0, source)]
    while heap:
        cost, account = heapq.heappop(heap)
        if account == target:
            path = [account]
            while path[-1] in previous:
                path.append(previous[path[-1]])
            return cost, path[::-1]
        if cost > best[account]:
            continue
        for payee, amount in flow[account].items():
            through = cost + 1 / math.log(2 + amount)
            if through < best.get(payee, math.inf):
                best[payee] = through
                previous[payee] = account
                heapq.heappush(heap, (through, payee))
    return None


def communities(txns, floor, rounds, k):
    """Label propagation over an adjacency dict: each account takes its neighbours' commonest."""
    neighbours = defaultdict(list)
    for t in txns:
        if t.amount_usd >= floor:
            neighbours[t.account].append(t.counterparty)
            neighbours[t.counterparty].append(t.account)
    label = {account: account for account in neighbours}
    for _ in range(rounds):
        updated = {}
        for account, others in neighbours.items():
            votes = Counter(label[other] for other in others)
            updated[account] = min(votes, key=lambda each: (-votes[each], each))
        label = updated
    sizes = Counter(label.values())
    return len(sizes), sizes.most_common(k)


def spread_lowest_label(txns, floor, rounds, k):
    """Label propagation with a pass over the table for each round."""
    label = {}
    for t in txns:
        if t.amount_usd >= floor:
            label[t.account] = t.account
            label[t.counterparty] = t.counterparty
    for _ in range(rounds):
        lowest = dict(label)
        for t in txns:
            if t.amount_usd >= floor:
                lowest[t.counterparty] = min(lowest[t.counterparty], label[t.account])
                lowest[t.account] = min(lowest[t.account], label[t.counterparty])
        if lowest == label:
            break
        label = lowest
    return Counter(label.values()).most_common(k)


def rings(txns, floor, k):
    """Union-find."""
    parent = {}

    def find(account):
        while parent.setdefault(account, account) != account:
            parent[account] = parent[parent[account]]
            account = parent[account]
        return account

    for t in txns:
        if t.amount_usd >= floor:
            a, b = find(t.account), find(t.counterparty)
            if a != b:
                parent[max(a, b)] = min(a, b)
    sizes = Counter(find(account) for account in list(parent))
    return len(sizes), sizes.most_common(k)


# Regrouping


def triangles(txns, floor, k):
    """How many sets of three accounts all pay or are paid by each other, and the first k found."""
    near = defaultdict(set)
    for t in txns:
        if t.amount_usd >= floor and t.account != t.counterparty:
            near[t.account].add(t.counterparty)
            near[t.counterparty].add(t.account)
    found = []
    for a, others in near.items():
        for b in others:
            if a < b:
                found.extend((a, b, c) for c in others & near[b] if b < c)
    return len(found), found[:k]


def merchant_bursts(txns, window, limit, k):
    """A rule for each merchant, on its declined payments in time order."""
    declined = defaultdict(list)
    for t in txns:
        if t.declined:
            declined[t.merchant].append((t.ts, t.account))
    bursts = []
    for merchant, events in declined.items():
        events.sort()
        start = peak = 0
        for end, (ts, _) in enumerate(events):
            while ts - events[start][0] > window:
                start += 1
            peak = max(peak, end - start + 1)
        if peak >= limit:
            bursts.append((merchant, peak))
    bursts.sort(key=lambda burst: -burst[1])
    return len(bursts), bursts[:k]


def merchant_jumps(txns, floor, factor):
    """The same kind of rule, written as a sort by time and then one loop."""
    large = [(t.ts, t.txn_id, t.merchant, t.amount_usd) for t in txns if t.amount_usd >= floor]
    large.sort()
    last = {}
    jumps = Counter()
    for ts, _, merchant, amount in large:
        if merchant in last and amount > factor * last[merchant]:
            jumps[ts // 86_400 % 7] += 1
        last[merchant] = amount
    return sorted(jumps.items())


def shared_devices(txns, least, k):
    accounts = defaultdict(set)
    for t in txns:
        if t.device is not None:
            accounts[t.device].add(t.account)
    shared = {device: len(users) for device, users in accounts.items() if len(users) >= least}
    worst = sorted(shared, key=shared.get, reverse=True)[:k]
    return len(accounts), len(shared), [(device, sorted(accounts[device])[:5]) for device in worst]


def amount_percentiles(txns, channel):
    amounts = sorted(t.amount_usd for t in txns if t.channel == channel)
    return {p: amounts[len(amounts) * p // 100] for p in (1, 25, 50, 90, 99)}, amounts[-3:]


def median_by_country(txns):
    amounts = defaultdict(list)
    for t in txns:
        amounts[t.country].append(t.amount_usd)
    return {
        country: (statistics.median(values), statistics.quantiles(values, n=10))
        for country, values in sorted(amounts.items())
    }


def distinct_counts(txns, since):
    pairs, early, late = set(), set(), set()
    for t in txns:
        pairs.add((t.account, t.merchant))
        (late if t.ts >= since else early).add(t.device)
    return len(pairs), len(early & late), len(late - early)


# Joins


def reciprocal_pairs(txns, floor, k):
    """Pairs of accounts that have paid each other."""
    flow = defaultdict(float)
    for t in txns:
        if t.amount_usd >= floor:
            flow[t.account, t.counterparty] += t.amount_usd
    both = [
        (min(amount, flow[b, a]), a, b)
        for (a, b), amount in flow.items()
        if a < b and (b, a) in flow
    ]
    return len(flow), len(both), heapq.nlargest(k, both)


def merchant_outliers(txns, sigmas, k):
    """Two passes, with each merchant's statistics between them."""
    count, total, squares = Counter(), defaultdict(float), defaultdict(float)
    for t in txns:
        count[t.merchant] += 1
        total[t.merchant] += t.amount_usd
        squares[t.merchant] += t.amount_usd * t.amount_usd
    cut = {}
    for merchant, n in count.items():
        if n >= 5:
            mean = total[merchant] / n
            cut[merchant] = mean + sigmas * math.sqrt(max(squares[merchant] / n - mean * mean, 0.0))
    flagged = Counter()
    for t in txns:
        if t.merchant in cut and t.amount_usd > cut[t.merchant]:
            flagged[t.account] += 1
    return len(cut), flagged.total(), flagged.most_common(k)


def account_summaries(txns):
    """A result with an entry for each account."""
    spent, payments = {}, Counter()
    for t in txns:
        if not t.declined:
            spent[t.account] = spent.get(t.account, 0) + t.amount_cents
            payments[t.account] += 1
    return {account: (cents, cents / payments[account]) for account, cents in spent.items()}


# job, parameters from the number of accounts
LARGE = [
    (neighbourhood, lambda n: dict(source=n // 2, floor=60.0, hops=2)),
    (shortest_path, lambda n: dict(source=n // 2, target=(n // 2 * 961 + 32) % n, floor=60.0)),
    (strongest_route, lambda n: dict(source=n // 2, target=(n // 2 * 961 + 32) % n, floor=60.0)),
    (communities, lambda n: dict(floor=150.0, rounds=3, k=10)),
    (spread_lowest_label, lambda n: dict(floor=150.0, rounds=3, k=10)),
    (rings, lambda n: dict(floor=600.0, k=10)),
    (triangles, lambda n: dict(floor=60.0, k=10)),
    (merchant_bursts, lambda n: dict(window=14 * 86_400, limit=2, k=20)),
    (merchant_jumps, lambda n: dict(floor=40.0, factor=3.0)),
    (shared_devices, lambda n: dict(least=2, k=20)),
    (amount_percentiles, lambda n: dict(channel="pos")),
    (median_by_country, lambda n: {}),
    (distinct_counts, lambda n: dict(since=1_767_225_600 + 180 * 86_400)),
    (reciprocal_pairs, lambda n: dict(floor=5.0, k=20)),
    (merchant_outliers, lambda n: dict(sigmas=2.0, k=20)),
    (account_summaries, lambda n: {}),
]

"""Jobs that read their snapshot again after their first loop, or hand state from node to node.

They follow the rules of jobs.py. Most need a low `hold_above` to take those ways.
"""

import collections
import heapq
import statistics


def looked_up_later(txns, slot):
    totals = collections.Counter()
    for t in txns:
        totals[t.ts % 4000] += t.batch
    path = []
    for _ in range(3):
        path.append((slot, totals[slot]))
        slot = (slot + totals[slot] + 1) % 4000
    return path


def swept_later(txns, least):
    spent = collections.defaultdict(float)
    records = 0
    for t in txns:
        spent[t.account, t.ts % 50] += t.amount
        records += t.batch
    large = [(key, total) for key, total in spent.items() if total > least]
    return records, len(large), sum(total for _, total in large)


def listed_and_read_twice(txns, least):
    rows = [(t.id, t.batch, t.amount) for t in txns if t.amount > least]
    total = sum(amount for _, _, amount in rows)
    return total, len(rows), sum(batch for _, batch, amount in rows if amount * 500 > total)


def joined_with_few(txns, least):
    newest = {}
    for t in txns:
        newest[t.ts % 5000] = t.batch
    return [(t.id, newest[t.ts % 5000]) for t in txns if t.amount > least]


def raises_in_a_skipped_loop(txns, account, ts):
    shares = {}
    for t in txns:
        shares[t.account] = shares.get(t.account, 0) + t.batch // (t.ts % 20000 - ts)
    return shares.get(account)


def running_variance(txns, sigmas):
    seen, mean, squares, odd = 0, 0.0, 0.0, 0
    for t in txns:
        seen += 1
        step = t.amount - mean
        mean += step / seen
        squares += step * (t.amount - mean)
        if step * step * seen > sigmas * sigmas * squares:
            odd += t.batch
    return seen, mean, squares, odd


def components(txns, slots, least):
    parent = {}
    joins = 0
    for t in txns:
        if t.amount > least:
            one, other = t.ts % slots, (t.id + t.batch) % slots
            while one in parent:
                one = parent[one]
            while other in parent:
                other = parent[other]
            if one != other:
                parent[max(one, other)] = min(one, other)
                joins += t.batch
    return joins, len(parent)


def top_slots(txns, k):
    spent = collections.defaultdict(float)
    for t in txns:
        spent[t.ts % 7000, t.status] += t.amount
    rows = [(key, round(total, 2)) for key, total in spent.items()]
    rows.sort(key=lambda row: (-row[1], row[0]))
    return len(rows), rows[:k], rows[-1:], heapq.nsmallest(k, spent.values())


def ranks(txns, share):
    amounts = sorted(t.amount for t in txns)
    if not amounts:
        return None
    return len(amounts), amounts[int(share * len(amounts))], statistics.median(amounts)


def medians_by_status(txns):
    amounts = collections.defaultdict(list)
    for t in txns:
        amounts[t.status].append(t.amount)
    return {status: (len(each), statistics.median(each)) for status, each in amounts.items()}


def fully_sorted(txns, factor):
    rows = sorted((t.ts * factor % 1009, t.status, t.id, t.batch) for t in txns)
    return sum(place * row[3] for place, row in enumerate(rows))


def measured_sets(txns, slots):
    seen = collections.defaultdict(set)
    for t in txns:
        seen[t.status].add((t.ts + t.batch) % slots)
    ever, sizes = set(), []
    for status in sorted(seen):
        sizes.append((len(seen[status] - ever), len(seen[status] & ever)))
        ever |= seen[status]
    return sizes, len(ever)


def wide_join(txns, width):
    """Its rows take megabytes, so they spill if `job_memory_bytes` is low."""
    notes = {}
    for t in txns:
        notes[t.id] = f"{t.id} {t.batch} " * width
    lengths = same = 0
    for t in txns:
        note = notes.get(t.ts, "") + notes[t.id]
        lengths += len(note)
        same += note.startswith(str(t.batch % 10))
    return lengths, same, len(notes)


def slices(txns, share):
    cut = int(share * len(txns))
    early = sum(t.amount for t in txns[:cut])
    late = sum(t.batch for t in txns[cut:])
    return early, late, [(t.id, t.batch) for t in txns[cut : cut + 3]], [t.id for t in txns[-2:]]


PARAMETERS = {
    "looked_up_later": lambda rng, account: {"slot": rng.randrange(4000)},
    "swept_later": lambda rng, account: {"least": rng.uniform(0, 1e5)},
    "listed_and_read_twice": lambda rng, account: {"least": rng.uniform(-10, 10)},
    "joined_with_few": lambda rng, account: {"least": rng.uniform(9.8e5, 1e6)},
    "raises_in_a_skipped_loop": lambda rng, account: {
        "account": account,
        "ts": rng.randrange(20000),
    },
    "running_variance": lambda rng, account: {"sigmas": rng.uniform(1, 4)},
    "components": lambda rng, account: {
        "slots": rng.randrange(20000, 90000),
        "least": rng.choice([0.0, 8e5]),
    },
    "top_slots": lambda rng, account: {"k": rng.randrange(1, 20)},
    "ranks": lambda rng, account: {"share": rng.random()},
    "medians_by_status": lambda rng, account: {},
    "fully_sorted": lambda rng, account: {"factor": rng.randrange(2, 1000)},
    "measured_sets": lambda rng, account: {"slots": rng.randrange(3000, 30000)},
    "wide_join": lambda rng, account: {"width": rng.randrange(10, 50)},
    "slices": lambda rng, account: {"share": rng.random()},
}

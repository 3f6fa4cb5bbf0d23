"""The jobs that the recorder submits and the checker repeats in CPython.

Each returns built-in types only, so that its repr shows every type, float bit and dict order.
"""

import collections
import hashlib
import time

from . import later_reads


def count(txns):
    records = 0
    batches = 0
    for t in txns:
        records += 1
        batches += t.batch
    return records, batches, len(txns)


def count_by_status(txns, least):
    counts = {}
    for t in txns:
        if t.amount >= least:
            counts[t.status] = counts.get(t.status, 0) + 1
    return counts


def float_sum(txns, scale):
    total = 0.0
    for t in txns:
        total += t.amount * scale
    return total


def spend_by_device(txns):
    spend = {}
    for t in txns:
        spend[t.device] = spend.get(t.device, 0.0) + t.amount
    return spend


def hash_by_account(txns, factor):
    hashes = {}
    for t in txns:
        hashes[t.account] = (hashes.get(t.account, 0) * factor + t.id + t.batch) % 1000003
    return hashes


def longest_streak(txns, status):
    longest = {}
    account = None
    streak = 0
    for t in txns:
        if t.account != account:
            account = t.account
            streak = 0
        if t.status == status:
            streak += 1
            if streak > longest.get(account, 0):
                longest[account] = streak
        else:
            streak = 0
    return longest


def first_and_last(txns, least):
    first = {}
    last = {}
    for t in txns:
        if t.amount >= least:
            if t.device not in first:
                first[t.device] = t.id
            last[t.device] = (t.id, t.batch)
    return first, last


def large_in_order(txns, least):
    return [(t.id, t.batch) for t in txns if t.amount > least and t.device == 3]


def above_mean(txns, times):
    total = 0.0
    for t in txns:
        total += t.amount
    limit = times * total / max(len(txns), 1)
    above = 0
    batches = 0
    for t in txns:
        if t.amount > limit:
            above += 1
            batches += t.batch
    return limit, above, batches


def one_account(txns, account):
    hashed = 0
    total = 0.0
    for t in txns:
        if t.account == account:
            hashed = (hashed * 31 + t.batch) % 1000003
            total += t.amount
    return hashed, total


def heaviest_batches(txns, k):
    spend = {}
    for t in txns:
        spend[t.batch] = spend.get(t.batch, 0.0) + t.amount
    return len(spend), sorted(spend.items(), key=lambda item: item[1])[-k:]


def walk(txns, account, steps):
    links = {}
    for t in txns:
        if t.device is not None:
            links.setdefault(t.account, []).append(t.account + t.device - 4)
    path = []
    for step in range(steps):
        onward = links.get(account, [40])
        account = onward[step % len(onward)]
        path.append((account, len(onward)))
    return path


def rises_by_slot(txns, slots):
    last = {}
    rises = 0
    hashed = 0
    for t in txns:
        slot = t.ts % slots
        if t.amount > last.get(slot, 0.0):
            rises += 1
            hashed += t.id % 1000
        last[slot] = t.amount
    return rises, hashed, len(last)


def above_own_batch(txns, share):
    largest = {}
    for t in txns:
        largest[t.batch] = max(largest.get(t.batch, 0.0), t.amount)
    above = 0
    batches = 0
    for t in txns:
        if t.amount > share * largest[t.batch]:
            above += 1
            batches += t.batch
    return above, batches


def against_second_table(txns, second, share):
    """`second` is the same table. At any other snapshot, a lookup fails or a batch differs."""
    by_id = {(s.account, s.id): (s.batch, s.amount) for s in second}
    changed = 0
    batches = 0
    for t in txns:
        batch, amount = by_id.get((t.account, t.id), (-1, 0.0))
        changed += batch != t.batch
        if amount > share * 1e6:
            batches += batch
    return changed, batches, len(by_id), len(second)


def sums_by_status(txns, least):
    paid = 0.0
    squares = 1e9
    by_status = {}
    for t in txns:
        if t.amount > least:
            paid += t.amount
            by_status[t.status] = by_status.get(t.status, 0.0) + t.amount / 3
        if t.device == 5:
            squares -= t.amount * t.amount
    return paid, squares, by_status


def instalments(txns, parts):
    """Even a tiny piece has so many addends that the sums take two rounds."""
    total = 0.0
    by_parity = {}
    for t in txns:
        for part in range(1, parts):
            total += t.amount / part
            by_parity[part % 2] = by_parity.get(part % 2, 0.0) - t.amount * part
    return total, by_parity


def commonest(txns, k):
    batches = collections.Counter()
    for t in txns:
        batches[t.batch if t.amount > 1000 else t.ts % 3] += 1
    return batches.most_common(k)


def busiest_accounts(txns, k):
    return collections.Counter(t.account for t in txns if t.status == "ok").most_common(k)


def amended(txns, slot):
    sizes = {}
    for t in txns:
        sizes[t.ts % 3000] = sizes.get(t.ts % 3000, 0) + t.batch % 7
    sizes.pop(slot, None)
    sizes[slot] = 11
    sizes[slot + 1] = sizes.get(slot + 1, 0) + 5
    sizes[-1] = 3
    ordered = sum(i * key * size for i, (key, size) in enumerate(sizes.items()))
    return ordered, sum(sizes.get(t.id % 3000, 1) for t in txns), len(sizes)


def iterate_on_few(txns, least, turns):
    weights = {}
    for t in txns:
        if t.amount > least:
            weights[t.ts % 500] = 1.0
    for _ in range(turns):
        shares = {}
        for t in txns:
            if t.amount > least:
                slot = t.id % 500
                shares[slot] = shares.get(slot, 0.0) + weights.get(t.ts % 500, 0.5) * t.amount
        weights = {slot: 0.15 + share / 1e6 for slot, share in shares.items()}
    return len(weights), sum(weights.values())


def until_first(txns, account):
    total = 0.0
    counts = {}
    found = None
    for t in txns:
        if t.account >= account and t.amount > 5e5:
            found = t.id, t.batch
            break
        total += t.amount
        counts[t.status] = counts.get(t.status, 0) + 1
    return found, total, counts


def breadth_first(txns, start):
    onward = collections.defaultdict(set)
    for t in txns:
        onward[t.ts % 2000].add((t.id + t.batch) % 2000)
    depth = {start: 0}
    queue = collections.deque([start])
    while queue:
        node = queue.popleft()
        if depth[node] < 5:
            for other in onward.get(node, ()):
                if other not in depth:
                    depth[other] = depth[node] + 1
                    queue.append(other)
    return len(depth), sum(i * node * steps for i, (node, steps) in enumerate(depth.items()))


def bursts(txns, span, least):
    windows = collections.defaultdict(collections.deque)
    flagged = {}
    for t in txns:
        window = windows[t.account]
        window.append(t.ts)
        while t.ts - window[0] > span:
            window.popleft()
        if len(window) >= least:
            flagged[t.account] = flagged.get(t.account, 0) + 1
    return flagged


def long_windows(txns, span):
    """The hot account's window has hundreds of items, and spans several pieces."""
    windows = collections.defaultdict(collections.deque)
    crowding = 0
    weighted = 0.0
    for t in txns:
        window = windows[t.account]
        window.append(t.ts)
        while t.ts - window[0] > span:
            window.popleft()
        crowding += len(window) * t.batch + window[0]
        weighted += t.amount * len(window)
    return crowding, weighted


def moving_rises(txns, size):
    recent = collections.deque(maxlen=size)
    rises = 0
    for t in txns:
        recent.append(t.amount)
        if t.amount > recent[0]:
            rises += t.batch
    return rises, list(recent)[:3]


def overdrafts(txns, fee):
    balances = {}
    overdrawn = 0
    for t in txns:
        balance = balances.get(t.account, 0.0) + t.amount - fee
        balances[t.account] = balance
        if balance < 0:
            overdrawn += t.batch
    return overdrawn, balances


def statement(txns, width):
    """Megabytes, which reach the Python client in parts."""
    return [(t.id, f"{t.batch} {t.status}".ljust(width)) for t in txns]


def priced(txns, factor):
    """Its pieces need a table of megabytes that the driver made."""
    prices = [(ts * factor) % 1009 / 7 for ts in range(200000)]
    total = 0.0
    for t in txns:
        total += prices[t.ts + t.batch % 100000] * t.amount
    return total


def chained(txns, state):
    for t in txns:
        if state % 3 == 0:
            state = (state * state + t.batch) % 2147483647
        else:
            state = ((state ^ t.id) + t.ts) % 2147483647
    return state


def digest(txns, device):
    sha = hashlib.sha256()
    for t in txns:
        if t.device != device:
            sha.update(f"{t.id} {t.batch} {t.amount!r} {t.status} {t.device}".encode())
    return sha.hexdigest()


def raise_at_first(txns, least):
    seen = 0
    for t in txns:
        if t.amount > least and t.status == "declined" and t.account > 40:
            raise ValueError(f"record {t.id} of batch {t.batch}")
        seen += 1
    return seen


def with_numpy(txns, percent):
    import numpy

    limit = numpy.percentile([0.0] + [t.amount for t in txns if t.device == 3], percent)
    spread = {}
    for t in txns:
        if t.amount > limit:
            spread[t.status] = spread.get(t.status, 0.0) + float(numpy.log1p(t.batch))
    return float(limit), spread


def hoards(txns):
    kept = []
    while True:
        kept.append(b"x" * (2**20 + len(kept)))


def reads_clock(txns):
    return time.time() + len(txns)


# For each job, how to draw its parameters from a random source and an account that has records.
PARAMETERS = {
    "count": lambda rng, account: {},
    "count_by_status": lambda rng, account: {"least": rng.uniform(-10, 10)},
    "float_sum": lambda rng, account: {"scale": rng.uniform(0.5, 2)},
    "spend_by_device": lambda rng, account: {},
    "hash_by_account": lambda rng, account: {"factor": rng.randrange(2, 1000)},
    "longest_streak": lambda rng, account: {"status": rng.choice(["ok", "declined"])},
    "first_and_last": lambda rng, account: {"least": rng.uniform(0, 1000)},
    "large_in_order": lambda rng, account: {"least": rng.uniform(6e5, 9e5)},
    "above_mean": lambda rng, account: {"times": rng.uniform(0.5, 5)},
    "one_account": lambda rng, account: {"account": account},
    "heaviest_batches": lambda rng, account: {"k": rng.randrange(1, 9)},
    "walk": lambda rng, account: {"account": account, "steps": rng.randrange(1, 6)},
    "rises_by_slot": lambda rng, account: {"slots": rng.randrange(500, 5000)},
    "above_own_batch": lambda rng, account: {"share": rng.uniform(0, 0.5)},
    "against_second_table": lambda rng, account: {"share": rng.uniform(0, 0.5)},
    "sums_by_status": lambda rng, account: {"least": rng.uniform(-1000, 1000)},
    "instalments": lambda rng, account: {"parts": rng.randrange(40, 80)},
    "commonest": lambda rng, account: {"k": rng.randrange(1, 9)},
    "busiest_accounts": lambda rng, account: {"k": rng.randrange(1, 9)},
    "amended": lambda rng, account: {"slot": rng.randrange(3000)},
    "iterate_on_few": lambda rng, account: {
        "least": rng.uniform(5e5, 9e5),
        "turns": rng.randrange(2, 5),
    },
    "until_first": lambda rng, account: {"account": account},
    "breadth_first": lambda rng, account: {"start": rng.randrange(2000)},
    "bursts": lambda rng, account: {"span": rng.randrange(50, 500), "least": rng.randrange(3, 9)},
    "long_windows": lambda rng, account: {"span": rng.randrange(5000, 60000)},
    "moving_rises": lambda rng, account: {"size": rng.randrange(200, 1500)},
    "overdrafts": lambda rng, account: {"fee": rng.uniform(5e4, 8e4)},
    "statement": lambda rng, account: {"width": rng.randrange(200, 400)},
    "priced": lambda rng, account: {"factor": rng.randrange(2, 1000)},
    "chained": lambda rng, account: {"state": rng.randrange(1000)},
    "digest": lambda rng, account: {"device": rng.randrange(12)},
    "raise_at_first": lambda rng, account: {"least": rng.uniform(1e5, 1e6)},
    "reads_clock": lambda rng, account: {},
    **later_reads.PARAMETERS,
}
SAVED = "hash_by_account"  # Its dict is in the order of its keys, as a table is.
RAISES = "raise_at_first"
WITH_PACKAGES = "with_numpy"
MUST_BE_REFUSED = "reads_clock"
MUST_BE_STOPPED = "hoards"
UNANSWERABLE = (MUST_BE_REFUSED, MUST_BE_STOPPED)


def function(name):
    return getattr(later_reads, name) if name in later_reads.PARAMETERS else globals()[name]


def second_table(name, table):
    """The further parameter that gives `table` to the job, if it takes one."""
    return {"second": table} if name == "against_second_table" else {}

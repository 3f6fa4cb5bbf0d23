"""Devices, addresses and account takeover."""

import collections
import datetime as dt
import ipaddress
import itertools


def shared_devices(table, min_accounts):
    users = collections.defaultdict(set)
    for r in table:
        if r.device is not None:
            users[r.device].add(r.account)
    shared = [(dev, len(accts)) for dev, accts in users.items() if len(accts) >= min_accounts]
    return sorted(shared, key=lambda x: (-x[1], x[0]))[:100]


def noisy_subnets(table, since, min_attempts):
    stats = {}
    for r in table:
        if r.ip and r.ts >= since:
            subnet = r.ip.rsplit(".", 1)[0] + ".0/24"
            if subnet not in stats:
                stats[subnet] = [0, 0]
            stats[subnet][0] += 1
            if r.status == "declined":
                stats[subnet][1] += 1
    worst = [(bad / n, n, subnet) for subnet, (n, bad) in stats.items() if n >= min_attempts]
    return sorted(worst, reverse=True)[:50]


def blocklisted_networks(table, cidrs, since, until):
    networks = [ipaddress.ip_network(c) for c in cidrs]
    hits = collections.Counter()
    for r in table:
        if r.ip is None or not since <= r.ts < until:
            continue
        address = ipaddress.ip_address(r.ip)
        for net in networks:
            if address in net:
                hits[str(net), r.status] += 1
    return hits


def new_device_big_transfer(table, min_usd, learn_until):
    alerts = []
    for account, rows in itertools.groupby(table, lambda r: r.account):
        seen = set()
        for r in rows:
            if r.device is None:
                continue
            is_new = r.device not in seen
            seen.add(r.device)
            if is_new and r.kind == "transfer" and r.ts >= learn_until and r.amount_usd > min_usd:
                alerts.append((r.amount_usd, r.txn_id, account, r.device))
    alerts.sort(reverse=True)
    return alerts[:200]


def devices_tainted_by_fraud(table, cutoff):
    # If we had blocked every device seen in fraud before the cutoff, what would have been stopped?
    tainted = set()
    for r in table:
        if r.is_fraud and r.device and r.ts < cutoff:
            tainted.add(r.device)
    blocked = good_usd = fraud_usd = 0
    for r in table:
        if r.ts >= cutoff and r.device in tainted:
            blocked += 1
            if r.is_fraud:
                fraud_usd += r.amount_usd
            else:
                good_usd += r.amount_usd
    return blocked, fraud_usd, good_usd


def accounts_linked_by_device(table, account, since):
    mine = {r.device for r in table if r.account == account and r.device and r.ts >= since}
    links = collections.Counter(
        r.account for r in table if r.device in mine and r.account != account
    )
    return sorted(links.items(), key=lambda kv: (-kv[1], kv[0]))[:100]


def device_hopping(table, hours, since):
    """Devices that went from one account to another within a few hours."""
    history = collections.defaultdict(list)
    for r in table:
        if r.device and r.ts >= since:
            history[r.device].append((r.ts, r.account))
    limit = dt.timedelta(hours=hours)
    result = []
    for device, uses in history.items():
        uses.sort()
        hops = sum(
            1 for (t0, a0), (t1, a1) in itertools.pairwise(uses) if a0 != a1 and t1 - t0 <= limit
        )
        if hops:
            result.append((hops, device))
    return sorted(result, reverse=True)[:50]


def addresses_per_card(table, since, until):
    ips = collections.defaultdict(set)
    for r in table:
        if r.channel in ("web", "app") and since <= r.ts < until:
            ips[r.card].add(r.ip)
    return sorted(collections.Counter(min(len(s), 10) for s in ips.values()).items())


def fraud_rate_after_device_switch(table, minutes):
    counts = collections.Counter()
    frauds = collections.Counter()
    online = (r for r in table if r.device is not None)
    for a, b in itertools.pairwise(online):
        if a.account != b.account or b.ts - a.ts > dt.timedelta(minutes=minutes):
            continue
        if a.device != b.device:
            label = "other device"
        elif a.ip != b.ip:
            label = "other address"
        else:
            label = "same"
        counts[label] += 1
        frauds[label] += b.is_fraud
    return {label: (n, frauds[label] / n) for label, n in counts.items()}

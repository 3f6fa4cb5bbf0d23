"""The on-call runbook's queries, and link analysis for investigations."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from ipaddress import ip_network

from wide.batch8 import graphs
from wide.batch8.common import ranked
from wide.batch8.textnorm import trading_name


@dataclass
class Hour:
    attempts: int = 0
    declined: int = 0
    usd: float = 0.0


def account_timeline(payments, account, since):
    """Step 1: when did it start?"""
    hours = defaultdict(Hour)
    for tx in payments:
        if tx.account == account and tx.ts >= since:
            hour = hours[tx.ts.replace(minute=0, second=0, microsecond=0)]
            hour.attempts += 1
            hour.declined += tx.status == "declined"
            hour.usd += tx.amount_usd
    return [(ts, h.attempts, h.declined, h.usd) for ts, h in sorted(hours.items())]


def where_the_money_went(payments, account, since):
    """Step 2: trading names on the account's statement."""
    mine = (tx for tx in payments if tx.account == account and tx.ts >= since)
    return ranked(Counter(trading_name(tx.descriptor) for tx in mine if tx.kind == "purchase"), 30)


def accounts_on_same_devices(payments, account, since):
    """Step 3: who else has used its devices?"""
    devices = {
        tx.device for tx in payments if tx.account == account and tx.device and tx.ts >= since
    }
    shared = defaultdict(set)
    for tx in payments:
        if tx.device in devices and tx.account != account:
            shared[tx.account].add(tx.device)
    return ranked({other: len(used) for other, used in shared.items()}, 50)


def hostile_subnets(payments, since):
    """Step 4: candidates for the edge block list."""
    strikes = Counter()
    for tx in payments:
        if (
            tx.ts >= since
            and (ip := tx.ip)
            and (tx.is_fraud or tx.decline_reason == "suspected_fraud")
        ):
            strikes[str(ip_network(f"{ip}/16", strict=False))] += 1
    return ranked(strikes, 25)


def follow_the_money(payments, account, since, hops, min_usd):
    """Step 5: how many more accounts each hop of transfers reaches."""
    reached, frontier, sizes = {account}, {account}, []
    for hop in range(1, hops + 1):
        frontier = {
            to
            for sender, to in graphs.transfer_edges(payments, since, min_usd)
            if sender in frontier
        } - reached
        if not frontier:
            break
        reached |= frontier
        sizes.append((hop, len(frontier)))
    return sizes


def round_trips(payments, since, min_usd):
    """A pays B pays C pays A. Each loop is listed once, from its lowest account."""
    pays = graphs.adjacency(graphs.transfer_edges(payments, since, min_usd))
    loops = [
        (a, b, c)
        for a, payees in pays.items()
        for b in payees
        if b > a
        for c in pays.get(b, ())
        if c > a and a in pays.get(c, ())
    ]
    return sorted(loops)[:100]


def mule_rings(payments, since, min_score):
    """Groups of accounts joined by high-risk transfers, largest first."""
    rings = graphs.DisjointSets()
    for tx in payments:
        if (
            tx.kind == "transfer"
            and tx.ts >= since
            and tx.risk_score is not None
            and tx.risk_score >= min_score
        ):
            rings.union(tx.account, tx.counterparty)
    return ranked(rings.sizes(), 25)

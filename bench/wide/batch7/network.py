"""Link analysis."""

from collections import Counter

from wide.batch7 import graph
from wide.batch7.frames import distinct_by, top_items


def follow_the_money(payments, account, hops, min_usd):
    """How many new accounts each hop reaches, with the first few. One pass for each hop."""
    seen = {account}
    frontier = {account}
    layers = []
    for hop in range(1, hops + 1):
        edges = graph.transfer_edges(payments, min_usd)
        frontier = {target for source, target in edges if source in frontier} - seen
        if not frontier:
            break
        seen |= frontier
        layers.append((hop, len(frontier), sorted(frontier)[:10]))
    return layers


def device_rings(payments, since):
    """The largest groups of accounts that are joined by devices used in risky payments."""
    risky = (p for p in payments if p.ts >= since and (p.is_fraud or p.status == "declined"))
    rings = graph.UnionFind()
    for accounts in distinct_by(risky, "device", "account").values():
        first, *others = accounts
        for other in others:
            rings.union(first, other)
    return top_items({root: len(members) for root, members in rings.groups().items()}, 15)


def central_accounts(payments, min_usd, rounds):
    links = graph.adjacency(graph.transfer_edges(payments, min_usd))
    return top_items(graph.pagerank(links, rounds), 20)


def round_trips(payments, min_usd):
    """Accounts that are in the most loops of the form a -> b -> c -> a."""
    pays = graph.adjacency(graph.transfer_edges(payments, min_usd))
    loops = Counter()
    for a, targets in pays.items():
        for b in targets:
            if b < a:
                continue
            for c in pays.get(b, ()):
                if c > a and a in pays.get(c, ()):
                    loops.update((a, b, c))
    return top_items(loops, 20)

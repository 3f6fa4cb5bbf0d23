"""Entity resolution: customers joined by a fingerprint or by an IP that few others use."""

from collections import defaultdict


def job(records, max_sharing=5, min_size=3):
    users = defaultdict(set)
    for e in records:
        if e.success:
            users["ip", e.ip].add(e.customer_id)
            if e.fingerprint:
                users["device", e.fingerprint].add(e.customer_id)

    leader = {}

    def find(customer):
        root = customer
        while leader.setdefault(root, root) != root:
            root = leader[root]
        while leader[customer] != root:
            leader[customer], customer = root, leader[customer]
        return root

    for customers in users.values():
        if 2 <= len(customers) <= max_sharing:  # busier ones are carrier gateways
            first, *rest = sorted(customers)
            for other in rest:
                leader[find(other)] = find(first)

    groups = defaultdict(list)
    for customer in sorted(leader):
        groups[find(customer)].append(customer)
    return sorted((g for g in groups.values() if len(g) >= min_size), key=lambda g: (-len(g), g[0]))

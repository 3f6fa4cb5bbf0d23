import re
from collections import Counter, defaultdict


def job(records):
    claimants = defaultdict(set)
    for inv in records:
        match = re.search(r"\d+", inv.po_ref or "")
        if match:
            claimants[inv.customer_id, int(match[0])].add(inv.supplier_id)
    clashes = Counter(customer for (customer, _), who in claimants.items() if len(who) > 1)
    return len(claimants), sum(clashes.values()), clashes.most_common(8)

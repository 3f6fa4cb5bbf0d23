"""Financed invoices where the buyer turns out to belong to the supplier's own group."""

from collections import defaultdict
from functools import lru_cache


def job(records, top=25):
    owner = {inv.supplier_id: inv.parent_id for inv in records if inv.parent_id is not None}

    @lru_cache(maxsize=None)
    def group_of(firm):
        return group_of(owner[firm]) if firm in owner else firm

    related = defaultdict(list)
    for inv in records:
        if inv.financed and inv.buyer_id and group_of(inv.buyer_id) == group_of(inv.supplier_id):
            related[group_of(inv.supplier_id)].append(inv.amount_cents)
    worst = sorted(related.items(), key=lambda item: (-sum(item[1]), item[0]))[:top]
    return [(group, len(amounts), sum(amounts)) for group, amounts in worst]

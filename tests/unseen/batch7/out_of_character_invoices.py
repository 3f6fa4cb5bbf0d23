import heapq
from collections import defaultdict
from statistics import median


def job(records, multiple=8):
    history = defaultdict(list)
    for inv in records:
        history[inv.buyer_id].append(inv.net)
    usual = {buyer: median(nets) for buyer, nets in history.items() if len(nets) >= 12}
    odd = [
        (round(inv.net / usual[inv.buyer_id], 1), inv.supplier_id, inv.invoice_no)
        for inv in records
        if inv.buyer_id in usual and inv.net > multiple * usual[inv.buyer_id]
    ]
    return {"buyers_profiled": len(usual), "odd": len(odd), "top": heapq.nlargest(15, odd)}

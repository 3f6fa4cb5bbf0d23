"""Stress test: the biggest buyers fail, then every supplier that loses too much of its sales."""

from collections import Counter, defaultdict


def job(records, fail_share=0.4, initial=3, max_rounds=10):
    sales = Counter()
    owed_by = defaultdict(Counter)
    for inv in records:
        sales[inv.supplier_id] += inv.amount_cents
        if inv.buyer_id is not None:
            owed_by[inv.buyer_id][inv.supplier_id] += inv.amount_cents

    wave = set(sorted(owed_by, key=lambda b: (-owed_by[b].total(), b))[:initial])
    failed = set(wave)
    lost = Counter()
    history = []
    while wave and len(history) < max_rounds:
        history.append({"failures": len(wave), "sales_cents": sum(sales[f] for f in wave)})
        hit = set()
        for buyer in wave:
            for supplier, cents in owed_by[buyer].items():
                lost[supplier] += cents
                hit.add(supplier)
        wave = {s for s in hit - failed if lost[s] >= fail_share * sales[s]}
        failed |= wave
    return {"rounds": history, "failed": len(failed)}

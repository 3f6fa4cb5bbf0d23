from collections import Counter


def job(records):
    bust = {inv.supplier_id for inv in records if inv.insolvent}
    total, direct = Counter(), Counter()
    for inv in records:
        total[inv.supplier_id] += float(inv.net)
        if inv.customer_id in bust:
            direct[inv.supplier_id] += float(inv.net)
    indirect = Counter()
    for inv in records:
        if inv.customer_id in direct:
            indirect[inv.sector] += (
                float(inv.net) * direct[inv.customer_id] / total[inv.customer_id]
            )
    return {sector: round(v) for sector, v in sorted(indirect.items())}

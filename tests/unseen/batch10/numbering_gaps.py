from collections import Counter


def job(records):
    last, missing = {}, Counter()
    for inv in records:
        skipped = inv.invoice_no - last.get(inv.supplier_id, 0) - 1
        if skipped:
            missing[inv.supplier_id] += skipped
        last[inv.supplier_id] = inv.invoice_no
    return sum(missing.values()), missing.most_common(10)

from collections import Counter
from itertools import pairwise


def job(records):
    missing = Counter()
    for a, b in pairwise(records):
        if a.supplier_id == b.supplier_id and b.invoice_no - a.invoice_no > 1:
            missing[a.supplier_id] += b.invoice_no - a.invoice_no - 1
    return {"suppliers": len(missing), "missing": missing.total(), "worst": missing.most_common(12)}

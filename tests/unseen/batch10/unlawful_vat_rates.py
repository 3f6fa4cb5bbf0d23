from collections import Counter
from decimal import Decimal


def job(records, rates):
    sectors, examples = Counter(), []
    for inv in records:
        if not any(abs(inv.net * r / 100 - inv.vat) < Decimal("0.02") for r in rates):
            sectors[inv.sector] += 1
            if len(examples) < 8:
                examples.append((inv.supplier_id, inv.invoice_no))
    return dict(sectors), examples

"""Trade-based laundering checklist, applied to every financed invoice."""

import re
from collections import Counter

VAGUE = re.compile(r"\b(misc|consulting|management fee|sundry)\b", re.IGNORECASE)

RULES = {
    "round amount": lambda inv: inv.amount_cents % 100_000 == 0,
    "vague goods": lambda inv: VAGUE.search(inv.description) is not None,
    "no purchase order": lambda inv: not inv.purchase_order,
    "unknown buyer": lambda inv: inv.buyer_id is None,
    "weekend": lambda inv: inv.issued_at.weekday() >= 5,
    "long terms": lambda inv: inv.terms_days > 60,
}


def job(records, refer_at=3):
    fired = Counter()
    referrals = []
    for inv in records:
        if not inv.financed:
            continue
        flags = [name for name, test in RULES.items() if test(inv)]
        fired.update(flags)
        if len(flags) >= refer_at:
            referrals.append((inv.supplier_id, inv.reference, ", ".join(flags)))
    return {"fired": dict(fired), "referrals": referrals}

from collections import defaultdict
from decimal import Decimal


def job(records, tiers=3):
    """If the biggest debtor fails, who is left unpaid, and who do they owe in turn?"""
    creditors = defaultdict(lambda: defaultdict(Decimal))
    for inv in records:
        if inv.paid_at is None:
            creditors[inv.buyer_id][inv.supplier_id] += inv.net
    failed = max(creditors, key=lambda firm: (sum(creditors[firm].values()), -firm))
    hit, wave, report = {failed}, {failed}, []
    for tier in range(1, tiers + 1):
        owed = [(s, amount) for firm in wave for s, amount in creditors.get(firm, {}).items()]
        wave = {s for s, amount in owed if amount > 2000} - hit
        hit |= wave
        report.append({"tier": tier, "new_firms": len(wave), "exposure": sum(a for _, a in owed)})
    return failed, report

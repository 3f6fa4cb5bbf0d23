"""Bank accounts that collect the salaries of several different people."""
from collections import defaultdict


def job(records, min_employees=3):
    banks = defaultdict(lambda: {"people": set(), "employers": set(), "pence": 0})
    for r in records:
        if r.kind == "payroll" and r.status == "settled":
            entry = banks[r.party_iban]
            entry["people"].add(r.employee_id)
            entry["employers"].add(r.account_id)
            entry["pence"] += round(r.amount * 100)
    hits = [
        (iban, len(e["people"]), len(e["employers"]), e["pence"] / 100)
        for iban, e in banks.items()
        if len(e["people"]) >= min_employees
    ]
    hits.sort(key=lambda h: (-h[1], h[0]))
    return {"flagged": len(hits), "top": hits[:50]}

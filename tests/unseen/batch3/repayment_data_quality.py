RULES = {
    "missing score": lambda r: r.score is None,
    "paid but no date": lambda r: r.amount_paid > 0 and r.paid_at is None,
    "overpaid": lambda r: r.amount_paid > r.amount_due,
    "prime grade in deep arrears": lambda r: r.grade == "A" and r.days_late > 45,
    "unsecured equipment loan": lambda r: r.product == "equipment" and not r.collateral,
}


def job(records, examples=3):
    report = {name: {"count": 0, "examples": []} for name in RULES}
    for r in records:
        for name, broken in RULES.items():
            if broken(r):
                entry = report[name]
                entry["count"] += 1
                if len(entry["examples"]) < examples:
                    entry["examples"].append((r.borrower_id, r.instalment_no))
    return report

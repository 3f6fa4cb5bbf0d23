def job(records):
    # an invoice number should only ever turn up under one merchant
    seen = {}
    for r in records:
        if r.memo and "INV-" in r.memo:
            number = r.memo.split("INV-")[1]
            if number not in seen:
                seen[number] = []
            if r.merchant_id not in seen[number]:
                seen[number].append(r.merchant_id)
    clashes = [(number, who) for number, who in seen.items() if len(who) > 1]
    clashes.sort(key=lambda c: (-len(c[1]), c[0]))
    return {"invoices": len(seen), "clashes": len(clashes), "worst": clashes[:20]}

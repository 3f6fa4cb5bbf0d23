def job(records, cover):
    closing = {p.account_id: p.balance for p in records}
    in_credit = [b for b in closing.values() if b > 0]
    return {
        "accounts": len(closing),
        "insured": sum(min(b, cover) for b in in_credit),
        "uninsured": sum(max(b - cover, 0) for b in in_credit),
    }

def job(records, examples):
    last_merchant = None
    last_no = 0
    missing = 0
    found = []
    for position, e in enumerate(records, start=1):
        expected = last_no + 1 if e.merchant_id == last_merchant else 1
        if e.entry_no != expected:
            missing += e.entry_no - expected
            if len(found) < examples:
                found.append(f"row {position}: merchant {e.merchant_id} lacks entry {expected}")
        last_merchant, last_no = e.merchant_id, e.entry_no
    return {"missing": missing, "examples": found}

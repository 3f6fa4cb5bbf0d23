# Audit asked for the first few fraud chargebacks we took even though 3DS or chip was used.


def job(records, wanted=25, min_amount=20.0):
    examples = []
    for row in records:
        if row.chargeback_reason not in ("10.1", "10.4"):
            continue
        if row.amount < min_amount:
            continue
        if row.three_ds:
            why = "authenticated with 3DS"
        elif row.entry_mode == "chip":
            why = "chip read"
        else:
            continue
        days = (row.chargeback_at - row.ts).days
        examples.append(
            "%d/%d GBP %.2f, %s, disputed after %d days"
            % (row.merchant_id, row.txn_no, row.amount, why, days)
        )
        if len(examples) >= wanted:
            break
    return examples

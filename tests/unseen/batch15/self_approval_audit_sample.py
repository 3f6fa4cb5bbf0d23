# audit want the first N examples of people approving their own big payments, max one per account


def job(records, wanted, min_amount):
    sample = []
    done = set()
    for r in records:
        if r.kind == "receipt" or r.status != "settled":
            continue
        if r.approver == r.initiator and r.amount >= min_amount and r.account_id not in done:
            done.add(r.account_id)
            sample.append(
                "%d/%d %s paid %.2f to %s on %s"
                % (
                    r.account_id,
                    r.payment_no,
                    r.initiator,
                    r.amount,
                    r.party_name,
                    r.ts.strftime("%d/%m/%Y"),
                )
            )
            if len(sample) == wanted:
                break
    return sample

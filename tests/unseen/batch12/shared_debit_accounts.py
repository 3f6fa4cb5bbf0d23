# Different borrowers repaying from the same bank account (possible synthetic identities).


def job(records, min_borrowers):
    borrowers = {}
    unpaid = {}
    for row in records:
        account = row.debit_account
        if account not in borrowers:
            borrowers[account] = set()
            unpaid[account] = 0
        borrowers[account].add(row.borrower_id)
        unpaid[account] += row.due_cents - row.paid_cents

    shared = []
    for account in borrowers:
        if len(borrowers[account]) >= min_borrowers:
            masked = account[:2] + "****" + account[-4:]
            shared.append((unpaid[account], masked, sorted(borrowers[account])))
    shared.sort(reverse=True)
    return shared

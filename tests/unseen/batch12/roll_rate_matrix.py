"""Month-to-month roll rates between payment states."""

STATES = ["current", "late", "short", "missed"]


def state_of(row, grace_days):
    if row.paid_at is None:
        return 3
    if row.paid_cents < row.due_cents:
        return 2
    if (row.paid_at - row.due_at).days > grace_days:
        return 1
    return 0


def job(records, grace_days=3):
    matrix = [[0] * 4 for _ in range(4)]
    prev_loan = None
    prev_state = None
    for row in records:
        loan = (row.borrower_id, row.loan_no)
        state = state_of(row, grace_days)
        if loan == prev_loan:
            matrix[prev_state][state] += 1
        prev_loan = loan
        prev_state = state

    rates = {}
    for i in range(4):
        total = sum(matrix[i])
        for j in range(4):
            if total > 0:
                rates[STATES[i] + " -> " + STATES[j]] = round(matrix[i][j] / total, 4)
    return rates

def job(records, failures):
    account = -1
    streak = 0
    longest = 0
    longest_account = None
    breakthroughs = 0
    without_mfa = 0
    for e in records:
        if e.account_id != account:
            account = e.account_id
            streak = 0
        if e.success:
            if streak >= failures:
                breakthroughs += 1
                if e.mfa is None:
                    without_mfa += 1
            streak = 0
        else:
            streak += 1
            if streak > longest:
                longest = streak
                longest_account = account
    return {
        "breakthroughs": breakthroughs,
        "without_mfa": without_mfa,
        "longest": (longest_account, longest),
    }

"""Several transfers just under the reporting threshold within one ISO week."""

from itertools import groupby


def week_of(transfer):
    year, week, _ = transfer.sent_at.isocalendar()
    return f"{year}-W{week:02d}"


def job(records, threshold_cents=1_000_000, margin=0.1, min_count=3):
    floor = threshold_cents * (1 - margin)
    near = (t for t in records if floor <= t.amount_cents < threshold_cents)
    cases = {}
    for (wallet, week), group in groupby(near, key=lambda t: (t.wallet_id, week_of(t))):
        amounts = [t.amount_cents for t in group]
        if len(amounts) >= min_count:
            cases.setdefault(wallet, []).append((week, len(amounts), sum(amounts)))
    return cases

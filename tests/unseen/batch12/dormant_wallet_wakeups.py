"""A long silence followed by a transfer much larger than the last one."""

from itertools import pairwise


def job(records, quiet_days=30, multiple=5):
    return [
        (after.wallet_id, after.sent_at, (after.sent_at - before.sent_at).days, after.amount_cents)
        for before, after in pairwise(records)
        if before.wallet_id == after.wallet_id
        and (after.sent_at - before.sent_at).days >= quiet_days
        and after.amount_cents >= multiple * before.amount_cents
    ]

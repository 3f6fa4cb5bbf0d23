"""Mule pattern: the next thing a wallet does after being paid is to send most of it on."""

from bisect import bisect_right
from collections import Counter, defaultdict
from datetime import timedelta


def job(records, hours=24, min_share=0.8, min_matches=2):
    times, amounts = defaultdict(list), defaultdict(list)
    for t in records:
        if t.status == "settled":
            times[t.wallet_id].append(t.sent_at)
            amounts[t.wallet_id].append(t.amount_cents)

    matches, moved = Counter(), Counter()
    for credit in records:
        wallet = credit.to_wallet_id
        if credit.status != "settled" or wallet not in times:
            continue
        i = bisect_right(times[wallet], credit.sent_at)
        if i == len(times[wallet]) or times[wallet][i] - credit.sent_at > timedelta(hours=hours):
            continue
        if min_share * credit.amount_cents <= amounts[wallet][i] <= credit.amount_cents:
            matches[wallet] += 1
            moved[wallet] += amounts[wallet][i]
    return sorted((w, n, moved[w]) for w, n in matches.items() if n >= min_matches)

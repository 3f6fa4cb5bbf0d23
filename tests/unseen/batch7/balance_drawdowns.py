from heapq import nlargest
from itertools import accumulate, groupby


def drawdown(balances):
    return max(peak - b for peak, b in zip(accumulate(balances, max), balances))


def job(records):
    return nlargest(
        15,
        (
            (drawdown([p.balance_cents for p in rows]), wallet)
            for wallet, rows in groupby(records, lambda p: p.wallet_id)
        ),
    )

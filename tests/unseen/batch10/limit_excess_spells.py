from collections import Counter
from itertools import groupby


def job(records):
    def state(p):
        return p.account_id, p.balance < -p.overdraft_limit

    spells = Counter()
    for (_, over), run in groupby(records, state):
        if over:
            length = sum(1 for _ in run)
            spells["1" if length == 1 else "2-9" if length < 10 else "10+"] += 1
    return dict(spells)

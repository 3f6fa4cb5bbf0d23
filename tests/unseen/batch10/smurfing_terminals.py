from collections import Counter, deque
from datetime import timedelta
from itertools import groupby
from operator import itemgetter


def job(records, hours, accounts):
    deposits = sorted(
        (p.terminal_id, p.booked_at, p.account_id) for p in records if p.kind == "cash_in"
    )
    alerts = Counter()
    for terminal, group in groupby(deposits, itemgetter(0)):
        window, inside = deque(), Counter()
        for _, at, account in group:
            window.append((at, account))
            inside[account] += 1
            while at - window[0][0] > timedelta(hours=hours):
                gone = window.popleft()[1]
                inside[gone] -= 1
                if not inside[gone]:
                    del inside[gone]
            if len(inside) >= accounts:
                alerts[terminal] += 1
    return sum(alerts.values()), alerts.most_common(10)

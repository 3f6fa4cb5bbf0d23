from collections import deque
from itertools import groupby


def job(records, days):
    expired = spent = 0
    for _, events in groupby(records, lambda r: r.member_id):
        lots = deque()
        for r in events:
            while lots and (r.at - lots[0][0]).days > days:
                expired += lots.popleft()[1]
            if r.kind != "redeem":
                lots.append([r.at, r.points])
                continue
            need = r.points
            while need and lots:
                take = min(need, lots[0][1])
                need -= take
                spent += take
                lots[0][1] -= take
                if lots[0][1] == 0:
                    lots.popleft()
    return {"expired": expired, "spent": spent}

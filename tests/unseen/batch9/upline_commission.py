from collections import Counter


def job(records, percents):
    upline = {}
    for r in records:
        upline[r.member_id] = r.sponsor_id
    owed = Counter()
    for r in records:
        if r.kind != "earn":
            continue
        who = r.sponsor_id
        for percent in percents:
            if who is None:
                break
            owed[who] += r.points * percent // 100
            who = upline.get(who)
    return sum(owed.values()), sorted(owed.items(), key=lambda x: (-x[1], x[0]))[:10]

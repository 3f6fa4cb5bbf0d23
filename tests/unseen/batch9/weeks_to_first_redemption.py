def job(records):
    joined = None
    weeks = [0] * 13
    for r in records:
        if r.kind == "signup":
            joined = r.at
        elif r.kind == "redeem" and joined is not None:
            weeks[min(12, (r.at - joined).days // 7)] += 1
            joined = None
    return weeks

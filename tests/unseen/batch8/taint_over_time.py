def job(records, passes):
    since = {}
    for t in records:
        if t.reported and (t.receiver not in since or t.sent_at < since[t.receiver]):
            since[t.receiver] = t.sent_at
    growth = [len(since)]
    for _ in range(passes):
        after = dict(since)
        for t in records:
            if t.sender in since and t.sent_at > since[t.sender] and t.cents > 10000:
                after[t.receiver] = min(t.sent_at, after.get(t.receiver, t.sent_at))
        since = after
        growth.append(len(since))
    return growth

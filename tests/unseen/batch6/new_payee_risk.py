def job(records):
    stats = {"new": [0, 0], "known": [0, 0]}
    sender = None
    payees = set()
    for t in records:
        if t.sender_id != sender:
            sender, payees = t.sender_id, set()
        kind = "known" if t.recipient_id in payees else "new"
        payees.add(t.recipient_id)
        stats[kind][0] += 1
        if t.reported:
            stats[kind][1] += 1
    return {
        k: {"transfers": n, "reports_per_10k": round(10000 * bad / n, 1)}
        for k, (n, bad) in stats.items()
        if n
    }

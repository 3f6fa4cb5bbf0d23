def job(records, account, levels):
    seen = {account}
    frontier = {account}
    report = []
    for level in range(1, levels + 1):
        funders = set()
        pence = 0
        for t in records:
            if t.recipient_id in frontier and t.status == "completed" and t.amount >= 100:
                pence += round(t.amount * 100)
                if t.sender_id not in seen:
                    funders.add(t.sender_id)
        if not funders:
            break
        report.append({"level": level, "new_funders": len(funders), "value": pence / 100})
        seen |= funders
        frontier = funders
    return report

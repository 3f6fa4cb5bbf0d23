def job(records, floor):
    sent = {}
    for t in records:
        if t.status == "completed":
            pair = (t.sender_id, t.recipient_id)
            sent[pair] = sent.get(pair, 0) + round(t.amount * 100)
    washes = []
    for (a, b), there in sent.items():
        back = sent.get((b, a), 0)
        if a < b and min(there, back) >= floor * 100 and abs(there - back) * 5 <= max(there, back):
            washes.append(((there + back) / 100, a, b))
    washes.sort(reverse=True)
    return {"pairs": len(washes), "top": washes[:15]}

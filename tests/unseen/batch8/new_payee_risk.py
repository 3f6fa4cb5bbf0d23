def job(records):
    current, known = None, set()
    tally = {"new": [0, 0], "known": [0, 0]}
    for t in records:
        if t.sender != current:
            current = t.sender
            known.clear()
        cell = tally["known" if t.receiver in known else "new"]
        cell[0] += 1
        cell[1] += t.reported
        known.add(t.receiver)
    return tally

def job(records, run=5):
    previous = None
    length = 0
    streaks = 0
    record = (0, None)
    for r in records:
        if previous and previous.sender_id == r.sender_id and r.amount > previous.amount:
            length += 1
        else:
            length = 1
        if length == run:
            streaks += 1
        if length > record[0]:
            record = (length, r.sender_id)
        previous = r
    return {"streaks": streaks, "longest": record[0], "longest_sender": record[1]}

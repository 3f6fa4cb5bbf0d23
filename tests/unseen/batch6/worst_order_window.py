from collections import deque


def job(records, width):
    window = deque()
    bad = 0
    worst, ending_at = -1, None
    for o in records:
        window.append(o.status != "delivered")
        bad += window[-1]
        if len(window) > width:
            bad -= window.popleft()
        if len(window) == width and bad > worst:
            worst, ending_at = bad, o.order_id
    return {"failure_rate": worst / width, "ending_at": ending_at}

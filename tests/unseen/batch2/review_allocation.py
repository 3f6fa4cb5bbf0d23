import heapq


def minutes_needed(t):
    return 5 + int(t.risk_score) // 10 + min(int(t.amount) // 500, 30)


def job(records, desks):
    """Hand each flagged transfer to whichever desk has the least work so far."""
    queue = [(0, desk) for desk in range(desks)]
    cases = [0] * desks
    for t in records:
        if t.risk_score is None or t.risk_score < 10:
            continue
        load, desk = heapq.heappop(queue)
        cases[desk] += 1
        heapq.heappush(queue, (load + minutes_needed(t), desk))
    return sorted((desk, cases[desk], load) for load, desk in queue)

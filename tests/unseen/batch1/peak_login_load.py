def job(records, window_seconds):
    times = sorted(r.ts for r in records)
    start = 0
    peak = 0
    peak_at = None
    for end in range(len(times)):
        while (times[end] - times[start]).total_seconds() > window_seconds:
            start += 1
        if end - start + 1 > peak:
            peak = end - start + 1
            peak_at = times[start]
    return {"peak": peak, "from": peak_at}

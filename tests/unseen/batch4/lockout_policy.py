from datetime import timedelta


def job(records, attempts, lock_minutes):
    failures = {}
    locked_until = {}
    lockouts = blocked_good = blocked_bad = 0
    for e in records:
        if e.event != "login":
            continue
        u = e.user_id
        if u in locked_until and e.at < locked_until[u]:
            if e.success:
                blocked_good += 1
            else:
                blocked_bad += 1
        elif e.success:
            failures[u] = 0
        else:
            failures[u] = failures.get(u, 0) + 1
            if failures[u] == attempts:
                lockouts += 1
                failures[u] = 0
                locked_until[u] = e.at + timedelta(minutes=lock_minutes)
    return {
        "lockouts": lockouts,
        "users": len(locked_until),
        "blocked_good": blocked_good,
        "blocked_bad": blocked_bad,
    }

def job(records):
    run = best = disputes = 0
    broken_by = None
    for o in records:
        if o.status == "disputed":
            disputes += 1
            if run > best:
                best, broken_by = run, o.order_id
            run = 0
        else:
            run += 1
    return {
        "disputes": disputes,
        "longest_closed_run": best,
        "broken_by": broken_by,
        "current_run": run,
    }

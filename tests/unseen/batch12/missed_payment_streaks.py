from itertools import groupby


def longest_missed_run(schedule):
    runs = [
        list(run) for missed, run in groupby(schedule, key=lambda i: i.paid_at is None) if missed
    ]
    return max(runs, key=len, default=[])


def job(records, min_streak=3, limit=50):
    found = []
    for (borrower, loan), schedule in groupby(records, key=lambda i: (i.borrower_id, i.loan_no)):
        run = longest_missed_run(schedule)
        if len(run) >= min_streak:
            found.append(
                {
                    "borrower": borrower,
                    "loan": loan,
                    "missed": len(run),
                    "since": run[0].due_at,
                    "arrears_cents": sum(i.due_cents for i in run),
                }
            )
    found.sort(key=lambda f: (f["missed"], f["arrears_cents"]), reverse=True)
    return found[:limit]

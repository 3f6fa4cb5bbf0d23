import itertools


def job(records, dpd, horizons):
    cohorts = {}
    for borrower, rows in itertools.groupby(records, lambda r: r.borrower_id):
        rows = list(rows)
        opened = rows[0].due_at
        name = f"{opened.year}Q{(opened.month - 1) // 3 + 1}"
        cohort = cohorts.setdefault(name, {"loans": 0, "bad": [0] * len(horizons)})
        cohort["loans"] += 1
        first_bad = next((r.instalment_no for r in rows if r.days_late >= dpd), None)
        if first_bad is None:
            continue
        for i, weeks in enumerate(horizons):
            if first_bad <= weeks:
                cohort["bad"][i] += 1
    return {
        name: [round(b / c["loans"], 3) for b in c["bad"]] for name, c in sorted(cohorts.items())
    }

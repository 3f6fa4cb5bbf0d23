"""Replay the book through a controller that moves the score cutoff after each accepted order."""


def job(records, target=0.1, step=4.0):
    cutoff = 600.0
    late_rate = target
    accepted = refused = late = 0
    highest = cutoff
    for o in records:
        if not o.approved or o.credit_score is None:
            continue
        if o.credit_score < cutoff:
            refused += 1
            continue
        accepted += 1
        went_late = o.days_late > 0
        late += went_late
        late_rate = 0.98 * late_rate + 0.02 * went_late
        cutoff = min(720.0, max(450.0, cutoff + step * (late_rate - target) / target))
        highest = max(highest, cutoff)
    return {
        "accepted": accepted,
        "refused": refused,
        "late": late,
        "final_cutoff": round(cutoff, 1),
        "highest_cutoff": round(highest, 1),
    }

"""Why are we declining? Breakdown for the weekly auth-rate call."""


def job(records):
    attempts = {}
    reasons = {}
    for r in records:
        if r.entry_mode not in attempts:
            attempts[r.entry_mode] = 0
            reasons[r.entry_mode] = {}
        attempts[r.entry_mode] += 1
        if not r.approved:
            if r.decline_reason in reasons[r.entry_mode]:
                reasons[r.entry_mode][r.decline_reason] += 1
            else:
                reasons[r.entry_mode][r.decline_reason] = 1

    report = {}
    for mode in attempts:
        declined = sum(reasons[mode].values())
        report[mode] = {
            "attempts": attempts[mode],
            "decline_pct": round(100 * declined / attempts[mode], 2),
            "reasons": reasons[mode],
        }
    return report

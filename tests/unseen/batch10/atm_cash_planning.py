from collections import defaultdict


def job(records):
    days = defaultdict(lambda: defaultdict(int))
    for p in records:
        if p.kind == "atm":
            days[p.terminal_id][p.booked_at.date()] += abs(p.pence)
    need = {}
    for terminal, totals in days.items():
        ordered = sorted(totals.values())
        need[terminal] = ordered[int(0.95 * (len(ordered) - 1))]
    return sum(need.values()), sorted(need.items(), key=lambda t: (-t[1], t[0]))[:10]

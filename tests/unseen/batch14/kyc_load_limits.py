from collections import defaultdict, deque
from datetime import timedelta


def job(records, limits, days=30):
    """Rolling load limit by KYC tier: how many loads should have been stopped?"""
    report = defaultdict(lambda: dict(loads=0, over=0, cards_over=0, worst_pence=0))
    last_card = None
    for r in filter(lambda r: r.event == "topup" and not r.declined, records):
        if r.card_id != last_card:
            last_card, recent, total, counted = r.card_id, deque(), 0, False
        recent.append((r.at, r.amount_pence))
        total += r.amount_pence
        while recent[0][0] <= r.at - timedelta(days=days):
            total -= recent.popleft()[1]

        line = report[f"{r.program}/tier{r.kyc_level}"]
        line["loads"] += 1
        if (over := total - limits[r.kyc_level]) > 0:
            line["over"] += 1
            line["worst_pence"] = max(line["worst_pence"], over)
            if not counted:
                line["cards_over"] += 1
                counted = True
    return dict(sorted(report.items()))

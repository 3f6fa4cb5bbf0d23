from collections import defaultdict


def job(records):
    """Approved volume in GBP per month, with growth on the month before."""
    volume = defaultdict(float)
    for p in records:
        if p.approved:
            volume[p.ts.strftime("%Y-%m")] += float(p.amount) * p.fx_rate

    report, last = [], None
    for month, gbp in sorted(volume.items()):
        report.append({"month": month, "gbp": gbp, "growth": gbp / last - 1 if last else None})
        last = gbp
    return report

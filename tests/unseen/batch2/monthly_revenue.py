import csv
import io
from collections import defaultdict


def job(records, fx):
    months = defaultdict(lambda: [0.0, 0.0])
    for p in records:
        cell = months[p.created_at.year, p.created_at.month]
        cell[0] += float(p.gross) * fx[p.currency]
        cell[1] += float(p.fees) * fx[p.currency]

    out = io.StringIO()
    writer = csv.writer(out)
    writer.writerow(["month", "volume", "revenue", "growth"])
    previous = None
    for (year, month), (volume, revenue) in sorted(months.items()):
        growth = f"{revenue / previous - 1:.1%}" if previous else ""
        writer.writerow([f"{year}-{month:02}", f"{volume:.0f}", f"{revenue:.0f}", growth])
        previous = revenue
    return out.getvalue()

# do people who get declined just try again with a smaller basket, and do they pay us back?


def job(records, minutes=120):
    result = {}
    prev = None
    for row in records:
        if prev is not None and prev.customer_id == row.customer_id and not prev.approved:
            gap = (row.ordered_at - prev.ordered_at).total_seconds() / 60
            if gap <= minutes:
                label = "smaller" if row.amount < prev.amount else "same or bigger"
                if row.device_id != prev.device_id:
                    label += ", other device"
                try:
                    stats = result[label]
                except KeyError:
                    stats = result[label] = {"retries": 0, "approved": 0, "late": 0}
                stats["retries"] += 1
                if row.approved:
                    stats["approved"] += 1
                    if row.days_late > 0:
                        stats["late"] += 1
        prev = row
    return result

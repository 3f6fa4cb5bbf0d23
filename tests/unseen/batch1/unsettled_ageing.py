from datetime import datetime, timezone


def job(records, as_of):
    cutoff = datetime.strptime(as_of, "%Y-%m-%d").replace(tzinfo=timezone.utc)
    bucket1 = 0
    bucket2 = 0
    bucket3 = 0
    bucket4 = 0
    items = 0
    for rec in records:
        if rec.posted_at <= cutoff:
            if rec.settled_at is None or rec.settled_at > cutoff:
                age = (cutoff - rec.posted_at).days
                value = abs(rec.amount)
                items = items + 1
                if age <= 30:
                    bucket1 = bucket1 + value
                elif age <= 60:
                    bucket2 = bucket2 + value
                elif age <= 90:
                    bucket3 = bucket3 + value
                else:
                    bucket4 = bucket4 + value
    lines = ["Unsettled at " + as_of + " (" + str(items) + " items)"]
    lines.append("0-30: " + str(bucket1))
    lines.append("31-60: " + str(bucket2))
    lines.append("61-90: " + str(bucket3))
    lines.append("90+: " + str(bucket4))
    return "\n".join(lines)

from collections import defaultdict


def job(records, points):
    tickets = defaultdict(list)
    for a in records:
        tickets[a.mcc].append(a.amount)
    result = {}
    for mcc, values in tickets.items():
        values.sort()
        result[mcc] = [values[len(values) * p // 100] for p in points]
    return result

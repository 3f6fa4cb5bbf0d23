def job(records):
    loans = [a for a in records if a.approved and a.income]
    loans.sort(key=lambda a: a.requested / a.income)
    result = []
    for i in range(10):
        low, high = i * len(loans) // 10, (i + 1) * len(loans) // 10
        part = loans[low:high]
        if part:
            bad = len([a for a in part if a.defaulted])
            result.append((round(part[-1].requested / part[-1].income, 3), bad, len(part)))
    return result

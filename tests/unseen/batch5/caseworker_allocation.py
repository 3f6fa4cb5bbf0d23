import heapq


def job(records, staff=8):
    desks = [(0, person, 0) for person in range(staff)]
    for case in records:
        if case.status == "accepted":
            continue
        minutes = 20 + 7 * case.evidence_docs + int(case.amount) // 50
        load, person, cases = desks[0]
        heapq.heapreplace(desks, (load + minutes, person, cases + 1))
    return {person: {"minutes": load, "cases": cases} for load, person, cases in sorted(desks)}

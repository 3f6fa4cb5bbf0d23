import heapq
from operator import itemgetter


def job(records, adjusters):
    desks = [(0, desk, 0) for desk in range(adjusters)]
    for c in records:
        minutes = 20 + int(c.claimed) // 100 + (90 if c.peril == "injury" else 0)
        load, desk, files = desks[0]
        heapq.heapreplace(desks, (load + minutes, desk, files + 1))
    return sorted(desks, key=itemgetter(1))

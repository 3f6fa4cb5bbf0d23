import math


def job(records, rate):
    centres = [[0.2, 0.2], [0.5, 0.8], [0.8, 0.3]]
    members = [0, 0, 0]
    for a in records:
        point = ((a.score - 400) / 450, a.requested / 25000)
        k = min(range(3), key=lambda i: math.dist(centres[i], point))
        members[k] += 1
        for axis in (0, 1):
            centres[k][axis] += rate * (point[axis] - centres[k][axis])
    return members, [[round(x, 4) for x in c] for c in centres]

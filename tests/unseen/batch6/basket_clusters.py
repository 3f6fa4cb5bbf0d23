import math


def job(records):
    centres = [[10.0, 2.0], [40.0, 3.0], [90.0, 4.0], [250.0, 5.0]]
    sizes = [0] * len(centres)
    for o in records:
        if o.delivery_days is None:
            continue
        point = (float(o.price * o.quantity), o.delivery_days)
        k = min(range(len(centres)), key=lambda i: math.dist(centres[i], point))
        sizes[k] += 1
        for axis in (0, 1):
            centres[k][axis] += (point[axis] - centres[k][axis]) / (sizes[k] + 1)
    return [(n, round(value, 3), round(days, 3)) for n, (value, days) in zip(sizes, centres)]

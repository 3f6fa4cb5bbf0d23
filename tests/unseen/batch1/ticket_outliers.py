import math


def job(records, z):
    total = 0.0
    n = 0
    for r in records:
        total += float(r.amount)
        n += 1
    mean = total / n

    sq = 0.0
    for r in records:
        sq += (float(r.amount) - mean) ** 2
    sd = math.sqrt(sq / (n - 1))

    outliers = 0
    biggest = 0
    for r in records:
        score = (float(r.amount) - mean) / sd
        if score > z:
            outliers += 1
            if score > biggest:
                biggest = score
    return {"mean": mean, "sd": sd, "outliers": outliers, "max_z": biggest}

import math
from collections import Counter


def job(records, z):
    n = total = squares = 0
    for t in records:
        n += 1
        total += t.cents
        squares += t.cents**2
    mean = total / n
    line = mean + z * math.sqrt(squares / n - mean**2)
    return round(line), dict(Counter(t.country for t in records if t.cents > line))

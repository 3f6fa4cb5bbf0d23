"""Observed against predicted delinquency for each grade."""
from collections import defaultdict
from math import sqrt


class Calibration:
    def __init__(self):
        self.n = 0
        self.events = 0
        self.expected = 0.0
        self.variance = 0.0
        self.squared_error = 0.0

    def add(self, p, happened):
        self.n += 1
        self.events += happened
        self.expected += p
        self.variance += p * (1 - p)
        self.squared_error += (p - happened) ** 2

    def report(self):
        z = (self.events - self.expected) / sqrt(self.variance)
        return {
            "n": self.n,
            "brier": round(self.squared_error / self.n, 5),
            "z": round(z, 2),
            "light": "red" if z > 2.33 else "amber" if z > 1.64 else "green",
        }


def job(records):
    grades = defaultdict(Calibration)
    for r in records:
        grades[r.grade].add(r.pd, r.days_late > 30)
    return {g: c.report() for g, c in sorted(grades.items())}

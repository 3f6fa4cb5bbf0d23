from dataclasses import dataclass
from decimal import Decimal

REASONS = {
    "10.4": "card-absent fraud",
    "12.6": "duplicate",
    "13.1": "not received",
    "13.2": "cancelled recurring",
    "13.3": "not as described",
}


@dataclass
class Tally:
    fought: int = 0
    won: int = 0
    lost_value: Decimal = Decimal(0)

    def add(self, case):
        self.fought += 1
        self.won += case.status == "won"
        self.lost_value += case.amount - case.recovered

    @property
    def rate(self):
        return round(self.won / self.fought, 4)


def job(records):
    tallies = {}
    for case in records:
        if case.status in ("won", "lost"):
            tallies.setdefault(REASONS.get(case.reason_code, "other"), Tally()).add(case)
    return [(name, t.fought, t.rate, t.lost_value) for name, t in sorted(tallies.items())]

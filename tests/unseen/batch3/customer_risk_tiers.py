from collections import Counter

HIGH_RISK = frozenset({"PA", "KY", "MM"})


class Profile:
    def __init__(self, account_id, segment):
        self.account_id = account_id
        self.segment = segment
        self.wires = self.cash = self.offshore = 0
        self.payees = set()

    def observe(self, wire):
        self.wires += 1
        self.cash += wire.cash_funded
        self.offshore += wire.country in HIGH_RISK
        if wire.direction == "out":
            self.payees.add(wire.counterparty_id)

    @property
    def tier(self):
        points = 100 * (self.cash + 2 * self.offshore) / self.wires + len(self.payees)
        if self.segment == "msb":
            points += 15
        return "high" if points > 62 else "medium" if points > 45 else "low"


def profiles(records):
    current = None
    for wire in records:
        if current is None or wire.account_id != current.account_id:
            if current is not None:
                yield current
            current = Profile(wire.account_id, wire.segment)
        current.observe(wire)
    if current is not None:
        yield current


def job(records):
    return dict(Counter((p.segment, p.tier) for p in profiles(records)))

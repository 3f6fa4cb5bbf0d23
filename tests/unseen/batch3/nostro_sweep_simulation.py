class Nostro:
    def __init__(self, floor, target, ceiling):
        self.floor, self.target, self.ceiling = floor, target, ceiling
        self.balance = float(target)
        self.top_ups = 0
        self.sweeps = 0
        self.borrowed = 0.0

    def post(self, amount):
        self.balance += amount
        if self.balance < self.floor:
            self.top_ups += 1
            self.borrowed += self.target - self.balance
            self.balance = self.target
        elif self.balance > self.ceiling:
            # sweep half of the excess, keep the rest as a buffer
            self.sweeps += 1
            self.balance -= (self.balance - self.target) / 2


def job(records, floor, target, ceiling):
    nostro = Nostro(floor, target, ceiling)
    for w in records:
        nostro.post(w.amount if w.direction == "in" else -w.amount)
    return {
        "top_ups": nostro.top_ups,
        "sweeps": nostro.sweeps,
        "borrowed": round(nostro.borrowed, 2),
        "closing": round(nostro.balance, 2),
    }

class TapCounter:
    """Contactless spend since the cardholder last entered a PIN."""

    def __init__(self):
        self.reset()

    def reset(self):
        self.cents = 0
        self.taps = 0

    def tap(self, cents):
        self.cents += cents
        self.taps += 1


def job(records, max_cents, max_taps):
    counter, card = TapCounter(), None
    step_ups = {"value": 0, "count": 0}
    for a in records:
        if a.card_id != card:
            card = a.card_id
            counter.reset()
        if not a.approved:
            continue
        if a.entry_mode == "chip":
            counter.reset()
        elif a.entry_mode == "contactless":
            counter.tap(a.amount_cents)
            if counter.cents > max_cents or counter.taps > max_taps:
                step_ups["value" if counter.cents > max_cents else "count"] += 1
                counter.reset()
    return step_ups

from dataclasses import dataclass


@dataclass
class Allowance:
    taps: int = 0
    spent: float = 0.0

    def reset(self):
        self.taps, self.spent = 0, 0.0


def job(records, max_taps, max_spend):
    cards = {}
    step_ups = {"count": 0, "value": 0}
    for r in records:
        if not r.approved:
            continue
        state = cards.setdefault(r.card_id, Allowance())
        if r.entry_mode == "chip":
            state.reset()
        elif r.entry_mode == "contactless":
            state.taps += 1
            state.spent += r.amount
            if state.taps > max_taps or state.spent > max_spend:
                step_ups["count" if state.taps > max_taps else "value"] += 1
                state.reset()
    return step_ups

"""Someone at a cash machine with a stack of cards: runs of large withdrawals."""

from collections import Counter
from itertools import groupby
from typing import Iterator, NamedTuple


class Withdrawal(NamedTuple):
    atm: int
    second: int
    card: int
    pence: int


def sessions(withdrawals, gap: int) -> Iterator[list]:
    run: list = []
    for w in withdrawals:
        if run and w.second - run[-1].second > gap:
            yield run
            run = []
        run.append(w)
    if run:
        yield run


def job(records, gap_minutes: int = 240, min_cards: int = 2) -> dict:
    large = sorted(
        Withdrawal(r.outlet_id, int(r.at.timestamp()), r.card_id, r.amount_pence)
        for r in records
        if r.event == "atm" and not r.declined and r.amount_pence >= 5000
    )
    sizes, taken = Counter(), Counter()
    for atm, at_machine in groupby(large, key=lambda w: w.atm):
        for run in sessions(at_machine, gap_minutes * 60):
            cards = len({w.card for w in run})
            sizes[min(cards, 10)] += 1
            if cards >= min_cards:
                taken[atm] += sum(w.pence for w in run)
    return {"sessions_by_cards": dict(sorted(sizes.items())), "machines": taken.most_common(20)}

"""IFRS 9 provision on each borrower's latest position."""
from dataclasses import dataclass
from itertools import groupby
from operator import attrgetter


@dataclass
class Stage:
    loans: int = 0
    exposure: float = 0.0
    provision: float = 0.0


def stage_of(row):
    if row.days_late > 90:
        return 3
    return 2 if row.days_late > 30 or row.grade == "E" else 1


def job(records, haircut=0.25):
    stages = {n: Stage() for n in (1, 2, 3)}
    for _, history in groupby(records, key=attrgetter("borrower_id")):
        *_, latest = history
        n = stage_of(latest)
        pd = {1: latest.pd, 2: 1 - (1 - latest.pd) ** 3, 3: 1.0}[n]
        cover = (latest.collateral or 0.0) * (1 - haircut)
        loss = max(latest.balance - cover, 0.1 * latest.balance)
        stage = stages[n]
        stage.loans += 1
        stage.exposure += latest.balance
        stage.provision += pd * loss
    return stages

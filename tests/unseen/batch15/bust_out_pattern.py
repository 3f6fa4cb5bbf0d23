"""Bust-out: build a clean record, step up the basket, then stop paying."""
from collections import Counter
from enum import Enum
from itertools import groupby


class Stage(Enum):
    NEW = 0
    TRUSTED = 1
    STEPPED_UP = 2
    BUST = 3


def follow(orders, clean_orders, step_up):
    stage, clean, spent = Stage.NEW, 0, 0.0
    for o in orders:
        if not o.approved:
            continue
        if stage is Stage.TRUSTED and o.amount > step_up * spent / clean:
            stage = Stage.STEPPED_UP
        if stage is Stage.STEPPED_UP and o.days_late > 45:
            return Stage.BUST, o
        if o.days_late == 0:
            clean += 1
            spent += o.amount
            if stage is Stage.NEW and clean >= clean_orders:
                stage = Stage.TRUSTED
        elif stage is not Stage.STEPPED_UP:
            stage, clean, spent = Stage.NEW, 0, 0.0
    return stage, None


def job(records, clean_orders=3, step_up=1.5):
    stages, losses = Counter(), Counter()
    for _, orders in groupby(records, lambda o: o.customer_id):
        stage, order = follow(orders, clean_orders, step_up)
        stages[stage.name] += 1
        if order is not None:
            losses[order.category] += round(order.amount)
    return {"stages": dict(stages), "loss_by_category": losses.most_common()}

"""Ways to draw parameters, and to shape answers as rows, that this batch's twins share."""

from datetime import timedelta


def since(rng, facts):
    return {"since": facts.start + timedelta(days=rng.randint(10, 120))}


def span(rng, facts, shortest, longest):
    days = rng.randint(shortest, longest)
    start = facts.start + timedelta(days=rng.randint(0, facts.days - days))
    return {"start": start, "end": start + timedelta(days=days)}


def calendar_month(rng, facts):
    start = facts.start.replace(month=rng.randint(7, 12))
    return {"start": start, "end": (start + timedelta(days=32)).replace(day=1)}


def merchant(rng, facts):
    return {"merchant": facts.merchant(rng.choice([0, 0, 1, 2, 4, 11]))}


def account(rng, facts):
    return {"account": facts.hot_account if rng.random() < 0.6 else rng.randrange(facts.accounts)}


def stamp(moment):
    return f"TIMESTAMP '{moment:%Y-%m-%d %H:%M:%S}'"


def _cells(value):
    if isinstance(value, dict):
        return tuple(value.values())
    return tuple(value) if isinstance(value, list | tuple) else (value,)


def items(answer):
    return [_cells(key) + _cells(value) for key, value in answer.items()]


def records(answer):
    return [_cells(record) for record in answer]


def single(answer):
    return [_cells(answer)]

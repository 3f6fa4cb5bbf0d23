"""For the twins' files: parameters as analysts choose them, and pieces that several twins use."""

from dataclasses import astuple
from datetime import timedelta

CENTS = "round(amount_usd * 100)::BIGINT"
SALE = "kind = 'purchase' AND status = 'approved'"
TRANSFER = "kind = 'transfer' AND status = 'approved'"
MONTH = "ts >= $month AND ts < $month + INTERVAL 1 MONTH"
HISTORY = "PARTITION BY account ORDER BY ts, txn_id"


def ago(rng, facts, low=1, high=30):
    return facts.end - timedelta(days=rng.randint(low, high))


def since(low=1, high=30, **choices):
    """A look-back in days, and one of each list of choices."""
    return lambda rng, facts: dict(since=ago(rng, facts, low, high), **pick(rng, choices))


def month(first=7, **choices):
    return lambda rng, facts: dict(
        month=facts.start.replace(month=rng.randint(first, 12)), **pick(rng, choices)
    )


def pick(rng, choices):
    return {name: rng.choice(values) for name, values in choices.items()}


def account(rng, facts):
    """Any account but the hot one."""
    number = rng.randrange(facts.accounts - 1)
    return number + (number >= facts.hot_account)


def merchant(rng, facts):
    return facts.merchant(rng.randrange(40))


def flat(answer):
    """A dict's entries as rows, with tuples, lists and dicts of values spread over columns."""

    def cells(x):
        if isinstance(x, dict):
            return tuple(x.values())
        return tuple(x) if isinstance(x, (tuple, list)) else (x,)

    return [cells(key) + cells(value) for key, value in answer.items()]


def nested(answer):
    return [
        (row, column, value) for row, cells in answer.items() for column, value in cells.items()
    ]


def single(answer):
    return [tuple(answer.values()) if isinstance(answer, dict) else tuple(answer)]


def records(answer):
    return [tuple(line.values()) if isinstance(line, dict) else astuple(line) for line in answer]

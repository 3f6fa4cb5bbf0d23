"""Ways to draw parameters, and to turn answers into rows, that the twins share."""
from dataclasses import astuple
from datetime import timedelta


def account(rng, facts, hot=0.1):
    return facts.hot_account if rng.random() < hot else rng.randrange(facts.accounts)


def accounts(rng, facts, n):
    return sorted(rng.sample(range(facts.accounts), n))


def merchant(rng, facts):
    return facts.merchant(int(min(facts.merchants, 5000) ** rng.random()) - 1)


def since(rng, facts, low=7, high=45):
    return facts.end - timedelta(days=rng.randint(low, high))


def recent(rng, facts):
    return dict(since=since(rng, facts))


def month(rng, facts):
    first = facts.start.replace(month=rng.randint(7, 12))
    return dict(start=first, end=(first + timedelta(days=32)).replace(day=1))


def day(rng, facts):
    first = facts.start + timedelta(days=rng.randrange(14, facts.days))
    return dict(start=first, end=first + timedelta(days=1))


def flat(answer):
    def cells(x):
        if isinstance(x, dict):
            return tuple(x.values())
        return tuple(x) if isinstance(x, (tuple, list)) else (x,)

    return [cells(key) + cells(value) for key, value in answer.items()]


def one(answer):
    return [tuple(answer.values()) if isinstance(answer, dict) else answer]


def records(answer):
    return [astuple(item) for item in answer]

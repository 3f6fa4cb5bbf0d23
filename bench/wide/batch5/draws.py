"""How this batch's twins draw parameters and spell lists."""

from datetime import datetime, timedelta, timezone

COUNTRIES = ["US", "GB", "DE", "FR", "ES", "BR", "NG", "IN", "CA", "MX", "RO", "JP"]


def account(rng, facts, hot=0.0):
    return facts.hot_account if rng.random() < hot else rng.randrange(facts.accounts)


def accounts(rng, facts, low, high):
    return rng.sample(range(facts.accounts), rng.randint(low, high))


def merchant(rng, facts):
    """Busy merchants are asked about more often."""
    return facts.merchant(int(facts.merchants ** rng.random()) - 1)


def since(rng, facts, low, high):
    return facts.end - timedelta(days=rng.randint(low, high))


def window(rng, facts, low, high):
    days = rng.randint(low, high)
    start = facts.start + timedelta(days=rng.randint(0, facts.days - days))
    return dict(start=start, end=start + timedelta(days=days))


def month(rng, first=7):
    number = rng.randint(first, 12)
    return dict(start=month_start(2026, number), end=month_start(2026, number + 1))


def month_start(year, number):
    return datetime(year + (number - 1) // 12, (number - 1) % 12 + 1, 1, tzinfo=timezone.utc)


def in_month(params):
    """The SQL condition for the parameters `year` and `month`."""
    start, end = (month_start(params["year"], params["month"] + i) for i in (0, 1))
    return f"ts >= TIMESTAMP '{start:%Y-%m-%d}' AND ts < TIMESTAMP '{end:%Y-%m-%d}'"


def listed(values):
    return ", ".join(repr(value) for value in sorted(values))


def flat(answer):
    """A dict as rows, with tuple keys and tuple or dict values spread over columns."""

    def cells(value):
        if isinstance(value, dict):
            return tuple(value.values())
        return tuple(value) if isinstance(value, (tuple, list)) else (value,)

    return [cells(key) + cells(value) for key, value in answer.items()]

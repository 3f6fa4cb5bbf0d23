"""Shared by the descriptions: ways to draw parameters, and to lay an answer out as rows."""

from dataclasses import astuple, is_dataclass
from datetime import timedelta

COUNTRIES = "US GB DE FR ES BR NG IN CA MX RO JP".split()
IN_PERIOD = "ts >= $since AND ts < $until"


def period(rng, facts, shortest, longest):
    """Some whole days."""
    days = rng.randint(shortest, longest)
    since = facts.start + timedelta(days=rng.randint(0, facts.days - days))
    return {"since": since, "until": since + timedelta(days=days)}


def month(rng, facts):
    """One calendar month."""
    since = facts.start.replace(month=rng.randint(7, 12))
    return {"since": since, "until": (since + timedelta(days=32)).replace(day=1)}


def day(rng, facts, first, last):
    return facts.start + timedelta(days=rng.randint(first, last))


def quoted(words):
    return ", ".join(f"'{word}'" for word in words)


def flat(value):
    if is_dataclass(value):
        value = astuple(value)
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, (list, tuple)):
        return [cell for part in value for cell in flat(part)]
    return [value]


def single(answer):
    return [flat(answer)]


def each(answer):
    return [flat(row) for row in answer]


def keyed(answer):
    return each(answer.items())


def nested(answer):
    return [flat(key) + row for key, inner in answer.items() for row in keyed(inner)]

"""Shared by the descriptions: ways to draw parameters, and to lay an answer out as rows."""

import re
from dataclasses import astuple, is_dataclass, replace
from datetime import timedelta

COUNTRIES = "US GB DE FR ES BR NG IN CA MX RO JP".split()
IN_PERIOD = "ts >= $since AND ts < $until"
ENUM_TEST = re.compile(
    r"\b(kind|channel|status|decline_reason|currency|country) (==?|<>|!=) ('\w+'|\$\w+)"
)


def typed_enums(jobs):
    """Casts the constants that twins compare with ENUM columns.

    DuckDB otherwise casts the column to text, which makes such a filter three times slower.
    """

    def typed(sql):
        if callable(sql):
            return lambda params: typed(sql(params))
        return sql and ENUM_TEST.sub(r"\1 \2 cast_to_type(\3, \1)", sql)

    return [replace(job, sql=typed(job.sql)) for job in jobs]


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

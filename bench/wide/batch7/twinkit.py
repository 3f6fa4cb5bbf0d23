"""What the twins share: draws of parameters, and answers as rows. No job imports this."""

from dataclasses import astuple
from datetime import timedelta

SALE = "kind = 'purchase' AND status = 'approved'"
SENT = "kind = 'transfer' AND status = 'approved'"
CENTS = "round(amount_usd * 100)::BIGINT"
LINE = "txn_id, account, ts, status, amount_usd, descriptor"
HISTORY = "PARTITION BY account ORDER BY ts, txn_id"
IN_MONTH = (
    "ts >= make_date($year, $month, 1) AND ts < make_date($year, $month, 1) + INTERVAL 1 MONTH"
)


def ordinary_accounts(rng, facts, n):
    drawn = rng.sample(range(facts.accounts), n + 1)
    return [account for account in drawn if account != facts.hot_account][:n]


def ordinary_account(rng, facts):
    return ordinary_accounts(rng, facts, 1)[0]


def days_ago(rng, facts, least, most):
    return facts.end - timedelta(days=rng.randint(least, most))


def recent(least, most, **choices):
    """Draws `since`, and one of the choices for each other parameter."""
    return lambda rng, facts: dict(
        since=days_ago(rng, facts, least, most), **one_of(**choices)(rng, facts)
    )


def one_of(**choices):
    return lambda rng, facts: {name: rng.choice(values) for name, values in choices.items()}


def a_month(**choices):
    return one_of(year=[2026], month=range(8, 13), **choices)


def listed(values):
    return ", ".join(repr(value) for value in values)


def queue_sql(alerts):
    """A ReviewQueue over a query that gives account, txn_id and score."""
    return f"""WITH alerts AS MATERIALIZED ({alerts})
        SELECT (SELECT count(*) FROM alerts), account, txn_id, score
        FROM alerts ORDER BY score DESC, txn_id LIMIT 25"""


def queue_rows(answer):
    return [(answer["raised"], *astuple(alert)) for alert in answer["worst"]]


def items(answer):
    return answer.items()


def keyed(answer):
    return [(key, *values) for key, values in answer.items()]


def cells(answer):
    return [(row, column, x) for row, line in answer.items() for column, x in line.items()]


def records(answer):
    return [tuple(record.values()) for record in answer]


def one_record(answer):
    return [tuple(answer.values())]

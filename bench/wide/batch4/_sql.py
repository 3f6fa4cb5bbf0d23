"""Fragments of SQL that this batch's twins share."""

from wide.batch3._draw import stamp


def has(column, *values):
    """Compares an enum with constants of its own type, so that no row is cast to text."""
    return "(" + " OR ".join(f"{column} = cast_to_type('{v}', {column})" for v in values) + ")"


def within(p):
    return f"ts >= {stamp(p['start'])} AND ts < {stamp(p['end'])}"


APPROVED = has("status", "approved")
DECLINED = has("status", "declined")
SALE = f"{has('kind', 'purchase')} AND {APPROVED}"
SENT = f"{has('kind', 'transfer')} AND {APPROVED}"

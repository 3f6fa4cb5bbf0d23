from itertools import pairwise


def is_pass_through(first, second, hours, tolerance):
    if first.account_id != second.account_id:
        return False
    if (first.direction, second.direction) != ("in", "out"):
        return False
    quick = (second.sent_at - first.sent_at).total_seconds() <= hours * 3600
    return quick and abs(second.amount - first.amount) <= tolerance * first.amount


def job(records, hours, tolerance):
    count, value, cross_border = 0, 0.0, 0
    for a, b in pairwise(records):
        if is_pass_through(a, b, hours, tolerance):
            count += 1
            value += b.amount
            cross_border += a.country != b.country
    return count, round(value, 2), cross_border

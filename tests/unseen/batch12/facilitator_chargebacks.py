"""Chargeback rate by payment facilitator and brand, both read out of the descriptor."""

import re
from collections import Counter

DESCRIPTOR = re.compile(r"^(?:(?P<payfac>[A-Z]+) ?\*)?(?P<brand>[A-Z ]+?)\s*#\d+$")


def parse(descriptor):
    match = DESCRIPTOR.match(descriptor.strip())
    if not match:
        return "unparsed", ""
    return match["payfac"] or "direct", match["brand"].title()


def job(records, min_sales=50):
    sales, disputes = Counter(), Counter()
    for auth in filter(lambda a: a.approved, records):
        label = parse(auth.descriptor)
        sales[label] += 1
        disputes[label] += auth.charged_back
    table = [
        (*label, n, round(10000 * disputes[label] / n))
        for label, n in sales.items()
        if n >= min_sales
    ]
    return sorted(table, key=lambda line: (-line[3], line[0], line[1]))

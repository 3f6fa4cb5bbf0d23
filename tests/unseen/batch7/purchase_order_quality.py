import re
from collections import Counter, defaultdict

FORMS = {
    "standard": re.compile(r"PO-\d{6}"),
    "fixable": re.compile(r"(po\s*)?\d{1,6}", re.I),
}


def form_of(ref):
    if ref is None:
        return "missing"
    return next((name for name, pattern in FORMS.items() if pattern.fullmatch(ref)), "invalid")


def job(records):
    table = defaultdict(Counter)
    for inv in records:
        table[inv.category][form_of(inv.po_ref)] += 1
    return {category: dict(sorted(counts.items())) for category, counts in sorted(table.items())}

"""The same supplier invoice paid by more than one customer (possible fake invoice mailshot)."""
import re
from collections import Counter, defaultdict

INVOICE = re.compile(r"inv(?:oice)?[\s#-]*0*(\d+)", re.I)
SUFFIX = re.compile(r"\s+(ltd\.?|limited)$")


def clean(name):
    return SUFFIX.sub("", name.casefold().strip())


def job(records, top=30):
    payers = defaultdict(list)
    for r in records:
        if r.kind == "supplier" and (m := INVOICE.match(r.reference or "")):
            payers[clean(r.party_name), int(m.group(1)), round(r.amount * 100)].append(r.account_id)

    exposure = Counter()
    paid_twice = 0
    for (supplier, _, pence), accounts in payers.items():
        distinct = len(set(accounts))
        paid_twice += len(accounts) - distinct
        if distinct > 1:
            exposure[supplier] += pence * (distinct - 1)
    return {
        "repeat_payments_by_same_customer": paid_twice,
        "suppliers": [(name, pence / 100) for name, pence in exposure.most_common(top)],
    }

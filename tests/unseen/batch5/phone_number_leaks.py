import re
from itertools import islice

PHONE = re.compile(r"\b07\d{3} ?\d{6}\b")


def job(records, wanted=20):
    """Sample for the privacy officer: open cases with a phone number in free text."""
    leaks = (
        (r.merchant_id, r.case_no, PHONE.sub("[phone]", r.narrative))
        for r in records
        if r.status == "open" and r.narrative and PHONE.search(r.narrative)
    )
    return list(islice(leaks, wanted))

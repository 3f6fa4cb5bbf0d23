import re

GOOD = re.compile(r"STL-(\d{4})-(\d{5})")


def classify(r):
    try:
        ref = r.bank_ref.strip().upper()
    except AttributeError:
        return "missing"
    match = GOOD.fullmatch(ref)
    if match:
        return "ok" if int(match[2]) == r.batch_no else "wrong batch"
    return "manual" if ref.startswith("MANUAL") else "malformed"


def job(records):
    counts, examples = {}, {}
    for r in records:
        if r.status == "paid":
            kind = classify(r)
            counts[kind] = counts.get(kind, 0) + 1
            if kind != "ok" and len(examples.setdefault(kind, [])) < 3:
                examples[kind].append((r.merchant_id, r.batch_no, r.bank_ref))
    return counts, examples

from collections import Counter

DISPOSABLE = ("mailinator.com", "tempmail.io")


def classify(email):
    local, _, domain = email.lower().partition("@")
    if domain.endswith(DISPOSABLE):
        return "disposable"
    return "alias" if "+" in local else "ordinary"


def job(records):
    uses = Counter((r.coupon.strip().upper(), classify(r.email)) for r in records if r.coupon)
    return "\n".join(f"{code:<12}{kind:<12}{n:>9,}" for (code, kind), n in sorted(uses.items()))

from collections import Counter


def job(records):
    uses = Counter(o.buyer_id for o in records if (o.coupon or "").startswith("WELCOME"))
    repeat = [n for n in uses.values() if n > 1]
    return {"users": len(uses), "abusers": len(repeat), "worst": uses.most_common(5)}

from collections import defaultdict


def job(records):
    paid = sum(c.paid for c in records if c.status == "paid")
    asked = sum(c.claimed for c in records if c.status == "paid")
    usual = round(paid / asked, 4)
    excess = defaultdict(int)
    for c in records:
        if c.status == "paid":
            excess[c.adjuster] += c.paid - c.claimed * usual
    ranked = sorted(excess.items(), key=lambda kv: kv[1], reverse=True)
    return {"usual_ratio": usual, "most": ranked[:5], "least": ranked[-5:]}

# Back-test: what if we blocked any address where somebody else had already defaulted?
import datetime


def tidy(address):
    address = address.upper().replace(",", "").replace(".", "")
    return " ".join(w if w != "STREET" else "ST" for w in address.split())


def job(records, bad_after=30):
    burnt = {}
    for r in records:
        if r.approved and r.days_late >= bad_after:
            known = r.ordered_at + datetime.timedelta(days=14 + bad_after)
            a = tidy(r.ship_to)
            if a not in burnt or known < burnt[a][0]:
                burnt[a] = (known, r.customer_id)

    blocked = 0
    saved = 0.0
    lost = 0.0
    for r in records:
        hit = burnt.get(tidy(r.ship_to))
        if hit and r.approved and r.ordered_at > hit[0] and r.customer_id != hit[1]:
            blocked += 1
            if r.days_late >= bad_after:
                saved += r.amount
            else:
                lost += r.amount
    return {
        "addresses": len(burnt),
        "blocked": blocked,
        "bad_debt_saved": round(saved),
        "good_sales_lost": round(lost),
    }

"""Front businesses: outlets whose customers spend their money almost nowhere else."""

from collections import Counter, defaultdict
from statistics import fmean


def job(records, min_cards=4, top=30):
    card_total = Counter()
    at_outlet = defaultdict(Counter)
    anonymous = set()
    for r in records:
        match r.event, r.declined:
            case "purchase", False:
                card_total[r.card_id] += r.amount_pence
                at_outlet[r.outlet_id][r.card_id] += r.amount_pence
            case "topup", False if r.load_method == "cash" and r.kyc_level == 0:
                anonymous.add(r.card_id)

    def profile(outlet):
        spend = at_outlet[outlet]
        return {
            "outlet": outlet,
            "cards": len(spend),
            "wallet_share": round(fmean(p / card_total[c] for c, p in spend.items()), 4),
            "anonymous_cash_cards": len(anonymous.intersection(spend)),
            "pounds": spend.total() / 100,
        }

    profiles = [profile(o) for o in sorted(at_outlet) if len(at_outlet[o]) >= min_cards]
    return sorted(profiles, key=lambda p: p["wallet_share"], reverse=True)[:top]

import statistics as st
from collections import Counter, defaultdict


def job(records, limit_pence=50000, min_loads=5):
    # shops that take cash loads: who sits just under the ID limit, who has few customers
    amounts = defaultdict(list)
    customers = defaultdict(Counter)
    for r in records:
        if r.load_method == "cash" and not r.declined:
            amounts[r.outlet_id].append(r.amount_pence)
            customers[r.outlet_id][r.card_id] += r.amount_pence

    rows = []
    for agent, values in amounts.items():
        if len(values) < min_loads:
            continue
        total = sum(values)
        just_under = [v for v in values if 0.8 * limit_pence <= v < limit_pence]
        rows.append(
            {
                "agent": agent,
                "loads": len(values),
                "median": st.median(values),
                "just_under": round(len(just_under) / len(values), 4),
                "cards": len(customers[agent]),
                "hhi": round(sum(v * v for v in customers[agent].values()) / total**2, 4),
            }
        )
    if not rows:
        return []
    typical = st.median(row["just_under"] for row in rows)
    above = [row for row in rows if row["just_under"] > typical]
    return sorted(above, key=lambda row: (-row["just_under"], row["agent"]))[:25]

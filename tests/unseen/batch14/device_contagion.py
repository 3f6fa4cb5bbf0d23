"""Start from heavy cash-out cards and follow shared devices outward."""


def job(records, seed_atm_pence, hops):
    withdrawn = {}
    for r in records:
        if r.event == "atm" and not r.declined and r.kyc_level < 2:
            withdrawn[r.card_id] = withdrawn.get(r.card_id, 0) + r.amount_pence

    frontier = {card for card, pence in withdrawn.items() if pence >= seed_atm_pence}
    known = set(frontier)
    steps = [{"hop": 0, "cards": len(frontier), "examples": sorted(frontier)[:10]}]
    for hop in range(1, hops + 1):
        devices = {r.device_id for r in records if r.card_id in frontier} - {None}
        frontier = {r.card_id for r in records if r.device_id in devices} - known
        if not frontier:
            break
        known |= frontier
        steps.append({"hop": hop, "cards": len(frontier), "examples": sorted(frontier)[:10]})

    balances = {r.card_id: r.balance_pence for r in records if r.card_id in known}
    return {"steps": steps, "freezable_pounds": sum(balances.values()) / 100}

"""Rings of cards connected through shared devices, and what they have cost us."""

from collections import defaultdict


def job(records, min_cards=3):
    cards_on, devices_of = defaultdict(set), defaultdict(set)
    losses = defaultdict(int)
    for a in records:
        if a.charged_back:
            losses[a.card_id] += round(a.amount * 100)
        if a.device_id:
            cards_on[a.device_id].add(a.card_id)
            devices_of[a.card_id].add(a.device_id)

    seen, rings = set(), []
    for card in devices_of:
        if card in seen:
            continue
        cards, devices, frontier = {card}, set(), {card}
        while frontier:
            new_devices = {d for c in frontier for d in devices_of[c]} - devices
            devices |= new_devices
            frontier = {c for d in new_devices for c in cards_on[d]} - cards
            cards |= frontier
        seen |= cards
        if len(cards) >= min_cards:
            rings.append(
                {
                    "cards": sorted(cards),
                    "devices": len(devices),
                    "lost_pence": sum(losses[c] for c in cards),
                }
            )
    return rings

from collections import Counter, defaultdict


def job(records):
    bad_cards = {a.card_id for a in records if a.fraud}
    touched = {a.merchant_id for a in records if a.card_id in bad_cards and a.entry == "swipe"}
    contact = defaultdict(set)
    for a in records:
        if a.entry == "swipe" and a.merchant_id in touched and a.card_id not in bad_cards:
            contact[a.card_id].add(a.merchant_id)
    return len(bad_cards), sorted(Counter(min(len(m), 10) for m in contact.values()).items())

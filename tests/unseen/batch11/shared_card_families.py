from collections import Counter


def job(records):
    family, owner = {}, {}
    for ch in records:
        mine = family.setdefault(ch.customer_id, [ch.customer_id])
        theirs = family[owner.setdefault(ch.card, ch.customer_id)]
        if mine is not theirs:
            small, big = sorted((mine, theirs), key=len)
            big.extend(small)
            for customer in small:
                family[customer] = big
    sizes = Counter(len(members) for customer, members in family.items() if members[0] == customer)
    return sorted(sizes.items())

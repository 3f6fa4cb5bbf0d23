from collections import Counter


def job(records, rounds):
    links = {(o.buyer_id, o.address.lower()) for o in records}
    label = {buyer: buyer for buyer, _ in links}
    for _ in range(rounds):
        lowest = {}
        for buyer, address in links:
            if address not in lowest or label[buyer] < lowest[address]:
                lowest[address] = label[buyer]
        for buyer, address in links:
            label[buyer] = min(label[buyer], lowest[address])
    return sorted(Counter(Counter(label.values()).values()).items())

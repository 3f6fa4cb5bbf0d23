import itertools


def job(records, wanted):
    found = []
    for sender, transfers in itertools.groupby(records, key=lambda t: t.sender_id):
        near = [t.sent_at for t in transfers if 900 <= t.amount < 1000]
        if any((later - earlier).days < 30 for earlier, later in zip(near, near[2:])):
            found.append((sender, len(near)))
            if len(found) == wanted:
                break
    return found

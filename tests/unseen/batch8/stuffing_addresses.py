from collections import defaultdict


def job(records, least):
    victims = defaultdict(set)
    for e in records:
        if not e.success:
            victims[e.ip].add(e.user_id)
    wide = {ip: len(users) for ip, users in victims.items() if len(users) >= least}
    return len(wide), sorted(wide.items(), key=lambda x: (-x[1], x[0]))[:20]

from collections import Counter


def job(records):
    owner = {}
    changes = Counter()
    for e in records:
        if not e.device_id or not e.success:
            continue
        if owner.get(e.device_id, e.user_id) != e.user_id:
            changes[e.device_id] += 1
        owner[e.device_id] = e.user_id
    return {"devices": len(owner), "shared": len(changes), "top": changes.most_common(10)}

from collections import Counter, defaultdict


def job(records):
    devices, users = defaultdict(set), defaultdict(set)
    for e in records:
        if e.device and e.success:
            devices[e.user_id].add(e.device)
            users[e.device].add(e.user_id)
    done, sizes = set(), Counter()
    for first in devices:
        if first in done:
            continue
        group, todo = {first}, [first]
        while todo:
            for device in devices[todo.pop()]:
                for user in users.pop(device, ()):
                    if user not in group:
                        group.add(user)
                        todo.append(user)
        done |= group
        sizes[len(group)] += 1
    return sorted(sizes.items())

from collections import defaultdict


class Network:
    def __init__(self):
        self.links = defaultdict(list)

    def connect(self, a, b):
        self.links[a].append(b)
        self.links[b].append(a)

    def components(self):
        seen = set()
        for start in self.links:
            if start not in seen:
                seen.add(start)
                found = [start]
                for node in found:
                    for other in self.links[node]:
                        if other not in seen:
                            seen.add(other)
                            found.append(other)
                yield found


def job(records):
    network = Network()
    for c in records:
        if c.peril == "injury" and c.other_policy is not None:
            network.connect(c.policy_id, c.other_policy)
    rings = []
    for members in network.components():
        crashes = sum(len(network.links[m]) for m in members) // 2
        if crashes >= len(members):
            rings.append((crashes, len(members), min(members)))
    return len(rings), sorted(rings, reverse=True)[:12]

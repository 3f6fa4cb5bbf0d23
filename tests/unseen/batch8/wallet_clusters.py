from collections import Counter


def job(records, floor):
    parent = {}

    def find(x):
        parent.setdefault(x, x)
        while parent[x] != x:
            parent[x] = parent[parent[x]]
            x = parent[x]
        return x

    for t in records:
        if t.cents >= floor and t.status == "ok":
            a, b = find(t.sender), find(t.receiver)
            if a != b:
                parent[max(a, b)] = min(a, b)
    sizes = Counter(find(x) for x in list(parent))
    return len(sizes), sorted(sizes.items(), key=lambda s: (-s[1], s[0]))[:15]

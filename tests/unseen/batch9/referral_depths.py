from collections import Counter


def job(records):
    sponsor = {r.member_id: r.sponsor_id for r in records if r.kind == "signup"}
    depths = Counter()
    for member in sponsor:
        depth = 0
        while sponsor.get(member) is not None and depth < 50:
            member = sponsor[member]
            depth += 1
        depths[depth] += 1
    return sorted(depths.items())

def job(records, generations):
    frontier = {r.member_id for r in records if r.banned}
    suspect = set(frontier)
    sizes = []
    for _ in range(generations):
        frontier = {r.member_id for r in records if r.sponsor_id in frontier} - suspect
        suspect |= frontier
        sizes.append(len(frontier))
    return sizes, sum(r.points for r in records if r.kind == "redeem" and r.member_id in suspect)

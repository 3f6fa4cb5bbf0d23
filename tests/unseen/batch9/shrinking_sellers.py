def job(records, run):
    last, falls, hit = {}, {}, set()
    for p in records:
        s = p.seller_id
        falls[s] = falls[s] + 1 if s in last and p.gross < last[s] else 0
        last[s] = p.gross
        if falls[s] >= run:
            hit.add(s)
    return {"sellers": len(last), "shrinking": len(hit), "examples": sorted(hit)[:10]}

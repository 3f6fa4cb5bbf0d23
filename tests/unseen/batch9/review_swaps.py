def job(records):
    praise = set()
    for o in records:
        if o.stars == 5 and o.buyer_id != o.seller_id:
            praise.add((o.buyer_id, o.seller_id))
    swaps = sorted((a, b) for a, b in praise if a < b and (b, a) in praise)
    return {"edges": len(praise), "swaps": len(swaps), "first": swaps[:20]}

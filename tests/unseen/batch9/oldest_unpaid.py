def job(records, n):
    unpaid = [(p.requested_at, p.seller_id, p.gross) for p in records if p.paid_at is None]
    unpaid.sort()
    return [f"{when:%d %b %Y} seller {seller} {gross:,}" for when, seller, gross in unpaid[:n]]

from itertools import islice, pairwise


def job(records, days, wanted):
    returns = (
        (b.merchant_id, b.closed_at.date(), (b.closed_at - a.closed_at).days)
        for a, b in pairwise(records)
        if a.merchant_id == b.merchant_id
        and (b.closed_at - a.closed_at).days >= days
        and b.gross > a.gross
    )
    return list(islice(returns, wanted))

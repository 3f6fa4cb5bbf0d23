def job(records):
    """Audit asked for one example of an approval above the card's limit."""
    for position, r in enumerate(records):
        if r.approved and r.amount > r.credit_limit:
            return f"row {position}: card {r.card_id} spent {r.amount:.2f} against {r.credit_limit} on {r.auth_at:%d %b %Y}"
    return "none found"

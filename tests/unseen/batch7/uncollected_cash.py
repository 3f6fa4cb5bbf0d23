import math


def job(records):
    waiting = [t for t in records if t.payout == "cash" and t.collected_at is None]
    oldest = sorted(waiting, key=lambda t: t.sent_at)[:10]
    return {
        "transfers": len(waiting),
        "share_of_all": len(waiting) / len(records),
        "principal": round(math.fsum(t.amount for t in waiting), 2),
        "fees_to_refund": sum(t.fee for t in waiting),
        "oldest": [(t.sender_id, t.transfer_no, t.sent_at.date().isoformat()) for t in oldest],
    }

import heapq


def job(records, n):
    missed = (a for a in records if a.fraud and a.response == "00")
    return [
        (a.card_id, a.seq, a.amount, a.score)
        for a in heapq.nlargest(n, missed, key=lambda a: a.amount)
    ]

import statistics


def ticket(r):
    return float(r.gross) / r.txn_count


def job(records):
    mean = statistics.fmean(ticket(r) for r in records)
    sd = statistics.pstdev(ticket(r) for r in records)
    high = len([r for r in records if ticket(r) > mean + 1.5 * sd])
    return dict(mean=round(mean, 4), sd=round(sd, 4), high=high, share=high / len(records))

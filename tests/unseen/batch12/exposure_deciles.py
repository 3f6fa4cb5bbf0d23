"""Cut the book into equal groups of borrowers by amount lent and compare their losses."""

from collections import Counter


def job(records, groups=10):
    due, lost = Counter(), Counter()
    for r in records:
        due[r.borrower_id] += r.due_cents
        lost[r.borrower_id] += r.due_cents - r.paid_cents

    ranked = sorted(due, key=lambda b: (due[b], b))
    book = sum(due.values())
    table = []
    for g in range(groups):
        chunk = ranked[g * len(ranked) // groups : (g + 1) * len(ranked) // groups]
        if not chunk:
            continue
        lent = sum(due[b] for b in chunk)
        table.append(
            {
                "group": g + 1,
                "up_to_cents": due[chunk[-1]],
                "share_of_book": round(lent / book, 4),
                "loss_rate": round(sum(lost[b] for b in chunk) / lent, 4),
            }
        )
    return table

from collections import Counter

GRADES = "ABCDE"


def job(records):
    moves = Counter()
    prev = None
    for row in records:
        if prev is not None and prev.borrower_id == row.borrower_id:
            moves[prev.grade, row.grade] += 1
        prev = row

    matrix = {}
    for src in GRADES:
        total = sum(moves[src, dst] for dst in GRADES)
        if total:
            matrix[src] = {dst: round(moves[src, dst] / total, 4) for dst in GRADES}
    return matrix
